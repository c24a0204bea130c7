"""Runs regression cases in parallel on disjoint cores, and prints each verdict. Needs root."""

import argparse
import os
import queue
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

DIRECTORY = Path(__file__).parent.resolve()
TIMEOUT_S = 600
CLEANUP_TIMEOUT_S = 10
# On fewer cores, these cases cannot offer their load, and pass without a fix.
REQUIRED_CORE_COUNTS = {"streams-11": 4, "streams-15": 4}
DEFAULT_CORE_COUNT = 2


@dataclass(frozen=True)
class Result:
    # ERROR means that the case reached no verdict.
    verdict: Literal["PASS", "FAIL", "ERROR"]
    figure: str
    output: str
    duration_s: float


def get_case_name(script: Path) -> str:
    """Returns `store-11` for `store-11-push-committed-twice.py`."""
    return "-".join(script.name.split("-")[:2])


def find_cases() -> dict[str, Path]:
    return {get_case_name(script): script for script in sorted(DIRECTORY.glob("cases/*.py"))}


def run_case(script: Path, binary: Path, cores: list[int], is_control: bool) -> Result:
    environment = os.environ | {
        "CONTROL": "1" if is_control else "",
        "PYTHONPATH": str(DIRECTORY),
        "PYTHONDONTWRITEBYTECODE": "1",
    }
    started_at = time.monotonic()
    process = subprocess.Popen(
        ["taskset", "-c", ",".join(map(str, cores)), sys.executable, script, binary],
        env=environment,
        stdin=subprocess.DEVNULL,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        errors="replace",
        process_group=0,
    )
    try:
        output = process.communicate(timeout=TIMEOUT_S)[0]
    except subprocess.TimeoutExpired:
        process.terminate()
        try:
            process.wait(CLEANUP_TIMEOUT_S)
        except subprocess.TimeoutExpired:
            os.killpg(process.pid, signal.SIGKILL)
        return Result("ERROR", f"no verdict within {TIMEOUT_S} s", "", TIMEOUT_S)
    duration_s = time.monotonic() - started_at
    verdicts = re.findall(r"^(PASS|FAIL): (.*)", output, re.MULTILINE)
    if verdicts and process.returncode == (verdicts[-1][0] == "FAIL"):
        return Result(verdicts[-1][0], verdicts[-1][1], output, duration_s)
    last_line = output.strip().rpartition("\n")[2]
    return Result("ERROR", f"exit status {process.returncode}: {last_line}", output, duration_s)


def start_cases(
    names: list[str], binary: Path, is_control: bool = False
) -> dict[str, Future[Result]]:
    """Runs the cases in this order on the process's cores, each as soon as enough are free."""
    scripts, all_cores = find_cases(), sorted(os.sched_getaffinity(0))
    free_cores: queue.SimpleQueue[int] = queue.SimpleQueue()
    for core in all_cores:
        free_cores.put(core)
    # The single thread of `allocator` prevents two cases from each holding a part of their cores.
    allocator, executor = ThreadPoolExecutor(1), ThreadPoolExecutor(len(all_cores))

    def allocate_cores(name: str) -> list[int]:
        count = min(REQUIRED_CORE_COUNTS.get(name, DEFAULT_CORE_COUNT), len(all_cores))
        return [free_cores.get() for _ in range(count)]

    def run_on_cores(name: str, allocation: Future[list[int]]) -> Result:
        try:
            return run_case(scripts[name], binary, allocation.result(), is_control)
        finally:
            for core in allocation.result():
                free_cores.put(core)

    return {
        name: executor.submit(run_on_cores, name, allocator.submit(allocate_cores, name))
        for name in names
    }


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=lambda text: Path(text).absolute())
    parser.add_argument("patterns", nargs="*", default=["*"], help="such as store-11 or 'store-*'")
    parser.add_argument("--control", action="store_true", help="leave out each case's trigger")
    parser.add_argument("--verbose", action="store_true", help="print each case's output")
    arguments = parser.parse_args()
    names = [it for it in find_cases() if any(map(Path(it).match, arguments.patterns))]
    if not names:
        parser.error(f"no case matches {arguments.patterns}")
    passed_count = 0
    for name, future in start_cases(names, arguments.binary, arguments.control).items():
        result = future.result()
        if arguments.verbose:
            print(result.output, end="")
        print(f"{result.verdict} {name} ({result.duration_s:.0f} s): {result.figure}", flush=True)
        passed_count += result.verdict == "PASS"
    print(f"{passed_count} of {len(names)} cases pass")
    return int(passed_count != len(names))


if __name__ == "__main__":
    sys.exit(main())
