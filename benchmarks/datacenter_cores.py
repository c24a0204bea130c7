"""Runs `nestgate lab run` with its hubs and connectors confined to given cores.

The lab keeps to the other cores. The kernel's work for incoming packets, which would otherwise run
in the link emulator's threads, moves to the confined cores too. This works on the processes from
outside, so it measures any release and any `--stack` alike.
"""

import os
import re
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

from lab_runner import start_lab

READY_LINE = "the gateways are ready"
POLL_INTERVAL_S = 0.05
# A timer interrupt polls each interface at this interval, like a network card with interrupt
# moderation. Receive packet steering would cost an interrupt per packet (journal/capacity.md).
INTERRUPT_INTERVAL_NS = 250_000
# The empty polls after which the kernel would stop that timer: more than any run has.
MAX_EMPTY_POLLS = 10_000_000
# The field of a `cpuN` line of /proc/stat that has the idle time, which a tickless kernel measures
# exactly. The other fields are sampled.
IDLE_FIELD_INDEX = 4


def run_confined_lab(
    command: list[str | Path],
    directory: Path,
    core_count: int,
    window_s: tuple[float, float],
    end_timeout_s: float,
) -> float | None:
    """Returns how many of the cores were busy in `window_s`, counted from the start of warm-up.

    Returns `None` if the lab does not start, or still runs `end_timeout_s` after the window.
    """
    available_cores = sorted(os.sched_getaffinity(0))
    cores, lab_cores = available_cores[-core_count:], available_cores[:-core_count]
    if not lab_cores:
        raise SystemExit(f"error: {core_count} data-centre cores leave none for the lab")
    with start_lab(["taskset", "-c", ",".join(map(str, lab_cores)), *command], directory) as lab:
        while READY_LINE not in (directory / "output.txt").read_text():
            if lab.poll() is not None:
                return None
            time.sleep(POLL_INTERVAL_S)
        ready_at = time.monotonic()
        assign_cores(find_datacenter_processes(lab.pid), cores)
        idle_times = []
        for offset_s in window_s:
            time.sleep(max(0, ready_at + offset_s - time.monotonic()))
            idle_times.append(read_idle_seconds(cores))
        try:
            lab.wait(end_timeout_s)
        except subprocess.TimeoutExpired:
            lab.kill()
            return None
    return core_count - (idle_times[1] - idle_times[0]) / (window_s[1] - window_s[0])


def assign_cores(pids: list[int], cores: list[int]) -> None:
    """Gives each process a core, and a peer's only process all of them. The next core takes all
    interrupts; if there is none, the hub's does."""
    for index, pid in enumerate(pids):
        confine_process(pid, cores if len(pids) == 1 else [cores[index % len(cores)]])
        move_receive_work(pid, cores[len(pids) % len(cores)])


def find_datacenter_processes(lab_pid: int) -> list[int]:
    """Finds nestgate's hub and then its connectors by their configuration, and a peer's server by
    its directory. A peer needs no hub, so the kernel's forwarding there is not charged to it."""
    pids = [
        pid
        for main_pid in list_children(lab_pid)
        for pid in list_children(main_pid)
        if re.search(r"\0(hub|connector)\0--config\0", Path(f"/proc/{pid}/cmdline").read_text())
        or Path(f"/proc/{pid}/cwd").readlink().name.startswith("connector-")
    ]
    if not pids:
        raise SystemExit(f"error: the lab with process ID {lab_pid} runs no hub or connector")
    return sorted(pids, key=lambda pid: "\0hub\0" not in Path(f"/proc/{pid}/cmdline").read_text())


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


def read_idle_seconds(cores: list[int]) -> float:
    rows = [line.split() for line in Path("/proc/stat").read_text().splitlines()]
    names = {f"cpu{core}" for core in cores}
    ticks = sum(int(row[IDLE_FIELD_INDEX]) for row in rows if row[0] in names)
    return ticks / os.sysconf("SC_CLK_TCK")
