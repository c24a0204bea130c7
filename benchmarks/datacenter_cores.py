"""Runs `nestgate lab run` with its hubs and connectors confined to given cores.

The lab keeps to the other cores. The kernel's work for incoming packets, which would otherwise run
in the link emulator's threads, moves to the confined cores too. This works on the processes from
outside, so it measures any release and any `--stack` alike.
"""

import fcntl
import os
import re
import subprocess
import time
from argparse import ArgumentTypeError
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import suppress
from dataclasses import dataclass
from itertools import cycle
from pathlib import Path
from typing import Self

from lab_runner import start_lab

READY_LINE = "the gateways are ready"
POLL_INTERVAL_S = 0.05
# A timer interrupt polls each interface at this interval, like a network card with interrupt
# moderation. Receive packet steering would cost an interrupt per packet (journal/capacity.md).
INTERRUPT_INTERVAL_NS = 250_000
# The empty polls after which the kernel would stop that timer: more than any run has.
MAX_EMPTY_POLLS = 10_000_000
# The fields of a `cpuN` line of /proc/stat that have the idle and the steal time.
IDLE_FIELD_INDEX = 4
STEAL_FIELD_INDEX = 8
# A longer time between two readings of the clock in a loop is an interruption.
MAX_ITERATION_NS = 1000
# NAPI threads have equal names in all namespaces, so concurrent benchmarks start them in turn.
NAPI_LOCK_PATH = Path("/run/lock/nestgate-napi")
ROLES = ("hub", "connector", "interrupts")


@dataclass(frozen=True)
class Layout:
    """The roles on each data-centre core. Each hub and each connector has one worker."""

    cores: list[list[str]]

    @classmethod
    def parse(cls, text: str) -> Self:
        layout = cls([core.split("+") for core in text.split(",")])
        if {role for core in layout.cores for role in core} != set(ROLES):
            raise ArgumentTypeError(f"{text!r} must name each of {', '.join(ROLES)}, and no other")
        return layout

    def __str__(self) -> str:
        return ",".join("+".join(core) for core in self.cores)

    def count_role(self, role: str) -> int:
        return sum(core.count(role) for core in self.cores)

    def list_cores(self, role: str, core_ids: list[int]) -> list[int]:
        """Returns the core of each instance of `role`."""
        pairs = zip(core_ids, self.cores, strict=True)
        return [core_id for core_id, roles in pairs for name in roles if name == role]


@dataclass(frozen=True)
class CoreUsage:
    """CPU seconds per second. `roles` has interrupts only if they have cores of their own."""

    roles: dict[str, float]
    lab: float
    steal: float


def run_confined_lab(
    command: list[str | Path],
    directory: Path,
    layout: Layout,
    window_s: tuple[float, float],
    end_timeout_s: float,
) -> CoreUsage | None:
    """Returns the usage in `window_s`, counted from the start of warm-up.

    Returns `None` if the lab does not start. Kills it `end_timeout_s` after the window.
    """
    available_cores = sorted(os.sched_getaffinity(0))
    core_count = len(layout.cores)
    cores, lab_cores = available_cores[-core_count:], available_cores[:-core_count]
    if not lab_cores:
        raise SystemExit(f"error: {core_count} data-centre cores leave none for the lab")
    with start_lab(["taskset", "-c", ",".join(map(str, lab_cores)), *command], directory) as lab:
        try:
            while READY_LINE not in (directory / "output.txt").read_text():
                if lab.poll() is not None:
                    return None
                time.sleep(POLL_INTERVAL_S)
            start, end = (time.monotonic() + offset_s for offset_s in window_s)
            processes = find_datacenter_processes(lab.pid)
            assign_cores(processes, layout, cores)
            time.sleep(max(0, start - time.monotonic()))
            usage = measure_usage(processes, layout, cores, lab_cores, end)
            with suppress(subprocess.TimeoutExpired):
                lab.wait(end_timeout_s)
            return usage
        finally:
            lab.kill()


def measure_usage(
    processes: dict[str, list[int]],
    layout: Layout,
    cores: list[int],
    lab_cores: list[int],
    end: float,
) -> CoreUsage:
    """Measures until the monotonic time `end`."""

    def read_totals() -> list[float]:
        return [
            time.monotonic(),
            read_core_seconds(lab_cores, IDLE_FIELD_INDEX),
            read_core_seconds(cores + lab_cores, STEAL_FIELD_INDEX),
            *(sum(map(read_process_seconds, pids)) for pids in processes.values()),
        ]

    pairs = zip(cores, layout.cores, strict=True)
    interrupt_cores = [core for core, roles in pairs if roles == ["interrupts"]]
    with ProcessPoolExecutor(len(cores)) as pool:
        fractions = [pool.submit(measure_interruptions, core, end) for core in interrupt_cores]
        first_totals = read_totals()
        time.sleep(max(0, end - time.monotonic()))
        totals = zip(first_totals, read_totals(), strict=True)
    elapsed_s, *increases = (last - first for first, last in totals)
    lab_idle, steal, *role_cores = (increase / elapsed_s for increase in increases)
    roles = dict(zip(processes, role_cores, strict=True))
    if fractions and "hub" in processes:
        roles["interrupts"] = sum(fraction.result() for fraction in fractions)
    return CoreUsage(roles, len(lab_cores) - lab_idle, steal)


def measure_interruptions(core: int, end: float) -> float:
    """Spins on `core` until `end`, and returns the fraction of the time that it was interrupted.

    /proc/stat counts the interrupts of an idle core as idle time.
    """
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_IDLE, os.sched_param(0))
    start_ns = previous_ns = time.monotonic_ns()
    end_ns, interrupted_ns = int(end * 1e9), 0
    while (now_ns := time.monotonic_ns()) < end_ns:
        if now_ns - previous_ns > MAX_ITERATION_NS:
            interrupted_ns += now_ns - previous_ns
        previous_ns = now_ns
    return interrupted_ns / (now_ns - start_ns)


def assign_cores(processes: dict[str, list[int]], layout: Layout, cores: list[int]) -> None:
    """Gives each process its core, and a peer's only process all of them. The hosts take the
    cores for interrupts in turn."""
    interrupt_cores = cycle(layout.list_cores("interrupts", cores))
    for role, pids in processes.items():
        for index, pid in enumerate(pids):
            is_peer = role not in ROLES
            confine_process(pid, cores if is_peer else [layout.list_cores(role, cores)[index]])
            move_receive_work(pid, next(interrupt_cores))


def find_datacenter_processes(lab_pid: int) -> dict[str, list[int]]:
    """Finds nestgate's hubs and connectors by their command lines, and a peer's server by its
    directory. A peer needs no hub, so the kernel's forwarding there is not charged to it."""
    processes: dict[str, list[int]] = {}
    for pid in (pid for main_pid in list_children(lab_pid) for pid in list_children(main_pid)):
        command_line = Path(f"/proc/{pid}/cmdline").read_text()
        if match := re.search(r"\0(hub|connector)\0--config\0", command_line):
            processes.setdefault(match[1], []).append(pid)
        elif Path(f"/proc/{pid}/cwd").readlink().name.startswith("connector-"):
            processes.setdefault("server", []).append(pid)
    if not processes:
        raise SystemExit(f"error: the lab with process ID {lab_pid} runs no hub or connector")
    return processes


def list_children(parent_pid: int) -> Iterator[int]:
    for path in Path("/proc").glob("[0-9]*/status"):
        try:
            if f"\nPPid:\t{parent_pid}\n" in path.read_text():
                yield int(path.parent.name)
        except (FileNotFoundError, ProcessLookupError):
            continue


def confine_process(pid: int, cores: list[int]) -> None:
    """Moves its threads to `cores`, at normal priority."""
    for thread in (int(path.name) for path in Path(f"/proc/{pid}/task").iterdir()):
        os.sched_setaffinity(thread, cores)
        os.sched_setscheduler(thread, os.SCHED_OTHER, os.sched_param(0))
        os.setpriority(os.PRIO_PROCESS, thread, 0)


def move_receive_work(pid: int, core: int) -> None:
    """Makes `core` receive the packets of the process's host.

    With GRO, a veth device has a NAPI queue. Its timer stays on the core of the latest poll, so a
    kernel thread polls once on `core`, and the timer's interrupts continue there.
    """
    with NAPI_LOCK_PATH.open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        known_threads = list_napi_threads()
        run_in_host(
            pid,
            "ethtool --features wan0 gro on rx-udp-gro-forwarding on && "
            f"echo {INTERRUPT_INTERVAL_NS} >gro_flush_timeout && "
            f"echo {MAX_EMPTY_POLLS} >napi_defer_hard_irqs && echo 1 >threaded",
        )
        for thread in list_napi_threads() - known_threads:
            os.sched_setaffinity(thread, [core])
        time.sleep(POLL_INTERVAL_S)
        run_in_host(pid, "echo 0 >threaded")


def list_napi_threads() -> set[int]:
    pgrep = subprocess.run(["pgrep", "^napi/wan0"], capture_output=True, check=False)
    return set(map(int, pgrep.stdout.split()))


def run_in_host(pid: int, script: str) -> None:
    """Runs `script` in the process's network namespace, in the sysfs directory of its interface."""
    namespaces = ["nsenter", f"--net=/proc/{pid}/ns/net", "unshare", "--mount"]
    script = f"mount -t sysfs sysfs /sys && cd /sys/class/net/wan0 && {script}"
    subprocess.run([*namespaces, "sh", "-c", script], check=True)


def read_core_seconds(cores: list[int], field_index: int) -> float:
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    names = {f"cpu{core}" for core in cores}
    ticks = sum(int(row[field_index]) for row in rows if row[0] in names)
    return ticks / os.sysconf("SC_CLK_TCK")


def read_process_seconds(pid: int) -> float:
    paths = Path(f"/proc/{pid}/task").glob("*/schedstat")
    return sum(int(path.read_text().split()[0]) for path in paths) / 1e9
