"""Measures a call beside four downloads on a shop that has a fraction of one core.

A control group stops the shop whenever it has used its quota of each period. It needs root.
"""

import argparse
import os
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from pathlib import Path
from tempfile import mkdtemp

from lab_runner import DEFAULT_BINARY, get_check_value, get_outcome, read_report, run_lab

SCENARIO = Path(__file__).parent / "scenarios/slow-shop.toml"
CGROUP_ROOT = Path("/sys/fs/cgroup")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--quota-us", type=int, default=1000)
    parser.add_argument("--period-us", type=int, default=12500)
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--output-directory", type=Path, default=Path("reports/slow-shop"))
    arguments = parser.parse_args()
    for seed in arguments.seeds:
        directory = arguments.output_directory / str(seed)
        command = [arguments.binary, "lab", "run", SCENARIO, "--seed", str(seed)]
        with (
            create_cgroup(arguments.quota_us, arguments.period_us) as cgroup,
            ThreadPoolExecutor() as executor,
        ):
            run = executor.submit(run_lab, command, directory)
            while not (process_id := find_shop_process(Path("/proc/self"))):
                if run.done():
                    raise SystemExit(read_report(directory)["verdict"])
                time.sleep(0.05)
            # The lab gives gateways a real-time class, to which a quota does not apply.
            time.sleep(1)
            for task in Path(f"/proc/{process_id}/task").iterdir():
                os.sched_setscheduler(int(task.name), os.SCHED_OTHER, os.sched_param(0))
                os.setpriority(os.PRIO_PROCESS, int(task.name), -20)
            (cgroup / "cgroup.procs").write_text(process_id)
        report = read_report(directory)
        if not report["checks"]:
            raise SystemExit(report["verdict"])
        alone_ms, loaded_ms, delivered_pct, gbit = map(get_check_value, report["checks"])
        print(
            f"seed {seed}: {get_outcome(report)}; voice {alone_ms:.1f} ms alone and "
            f"{loaded_ms - alone_ms:.1f} ms more beside {1000 * gbit:.0f} Mbit/s; "
            f"{delivered_pct:.2f}% delivered",
            flush=True,
        )


@contextmanager
def create_cgroup(quota_us: int, period_us: int) -> Iterator[Path]:
    """Yields a control group with a CPU quota, under either version of the kernel's interface."""
    is_unified = (CGROUP_ROOT / "cgroup.controllers").exists()
    cgroup = Path(mkdtemp(prefix="nestgate-", dir=CGROUP_ROOT / ("" if is_unified else "cpu")))
    try:
        if is_unified:
            (cgroup / "cpu.max").write_text(f"{quota_us} {period_us}")
        else:
            (cgroup / "cpu.cfs_period_us").write_text(str(period_us))
            (cgroup / "cpu.cfs_quota_us").write_text(str(quota_us))
        yield cgroup
    finally:
        cgroup.rmdir()


def find_shop_process(process: Path) -> str | None:
    """Returns the ID of the `nestgate shop` among the descendants of `process`."""
    # A process can exit at any time.
    with suppress(FileNotFoundError, ProcessLookupError):
        if b"shop" in (process / "cmdline").read_bytes().split(b"\0"):
            return process.name
        for children in process.glob("task/*/children"):
            for child in children.read_text().split():
                if process_id := find_shop_process(Path("/proc") / child):
                    return process_id
    return None


if __name__ == "__main__":
    main()
