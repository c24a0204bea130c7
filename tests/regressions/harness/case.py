"""The arguments, run directory, clock and verdict of a case."""

import atexit
import contextlib
import ctypes
import errno
import itertools
import math
import os
import resource
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path

PR_SET_CHILD_SUBREAPER = 36
MAX_POLL_S = 0.2

BINARY = str(Path(sys.argv[1]).absolute())
IS_CONTROL = os.environ.get("CONTROL") == "1"
# The name is short because it is part of the paths of Unix sockets.
RUN_DIRECTORY = tempfile.mkdtemp(prefix="ngc-")


def get_option(name, default):
    """Returns the environment variable `name`, converted to the type of `default`."""
    return type(default)(os.environ.get(name, default))


def get_error_name(error):
    return errno.errorcode.get(getattr(error, "errno", 0), type(error).__name__)


def sleep_until(unix_time):
    time.sleep(max(0, unix_time - time.time()))


def wait_until(condition, timeout_s):
    """Returns the seconds until `condition()` is true, or None after `timeout_s`."""
    started_at = time.monotonic()
    while time.monotonic() - started_at < timeout_s:
        if condition():
            return round(time.monotonic() - started_at, 2)
        time.sleep(0.1)
    return None


def measure_delay(condition, timeout_s):
    """Returns the seconds until `condition()` is true, or infinity after `timeout_s`.

    A stall of the host or its disk counts as at most MAX_POLL_S, because each poll syncs a file.
    """
    poll_times = [time.monotonic()]

    def poll_condition():
        with Path(RUN_DIRECTORY, "disk-probe").open("wb") as file:
            os.fsync(file.fileno())
        is_true = condition()
        poll_times.append(time.monotonic())
        return is_true

    if wait_until(poll_condition, timeout_s) is None:
        return math.inf
    durations = (end - start for start, end in itertools.pairwise(poll_times))
    return round(sum(min(duration, MAX_POLL_S) for duration in durations), 2)


def report_verdict(has_passed, figure):
    """Ends the case. Any other exit means that it reached no verdict."""
    print(f"{'PASS' if has_passed else 'FAIL'}: {figure}")
    sys.exit(0 if has_passed else 1)


def list_children():
    process_ids = []
    for task in Path("/proc/self/task").iterdir():
        # The thread may have ended.
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            process_ids += map(int, (task / "children").read_text().split())
    return process_ids


def kill_children():
    # The second pass finds the orphans of the first.
    for _ in range(2):
        for process_id in list_children():
            with contextlib.suppress(OSError):
                os.kill(process_id, signal.SIGKILL)
                os.waitpid(process_id, 0)


def remove_run_directory():
    """Removes the run's files, after copying its logs to the directory KEEP if that is set."""
    kill_children()
    if output_directory := os.environ.get("KEEP"):
        Path(output_directory).mkdir(parents=True, exist_ok=True)
        for pattern in "*.log", "*.flow":
            for path in Path(RUN_DIRECTORY).glob(pattern):
                shutil.copy(path, output_directory)
    shutil.rmtree(RUN_DIRECTORY, ignore_errors=True)


atexit.register(remove_run_directory)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
sys.stdout.reconfigure(line_buffering=True)
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
# The successor of an upgraded gateway becomes a child of this process, which can then kill it.
ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1)
