"""A full state disk is a `state_directory` problem after about 4 s; the history loses no event
silently.

Trigger: the disk of a hub's state directory fills up. No policy is pushed. The shop's uplink
then fails for 4 s.
Expected: the hub's status names `state_directory`; `history` has the outage, or warns that it
is incomplete.
Failure: the status has no problem, and `history` exits 0 with no warning and without the
outage.
CONTROL=1 leaves the disk with free space, and expects no problem and the outage.
"""

import atexit
import contextlib
import ctypes
import json
import subprocess
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, kill_children, report_verdict
from harness.cluster import run_operator_command
from harness.nodes import set_node_cut
from harness.single_shop import build_single_shop, start_single_shop, wait_until_connected

CLONE_NEWNS = 0x20000
assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
subprocess.run(["mount", "--make-rprivate", "/"], check=True)

STATE_DIRECTORY = f"{RUN_DIRECTORY}/d/hub-1/state"
build_single_shop(
    "--hub 192.0.2.1:7000 --private-ip 192.0.2.1 --service 10.0.0.0/16 --uplink fiber=wan0"
)
Path(STATE_DIRECTORY).mkdir(exist_ok=True, parents=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1m", "tmpfs", STATE_DIRECTORY], check=True)
atexit.register(subprocess.run, ["umount", "--lazy", STATE_DIRECTORY])
atexit.register(kill_children)
start_single_shop()
wait_until_connected()
time.sleep(6)
if not IS_CONTROL:
    # The history's last page is filled too, as later events would do.
    for name, filler in (("other-program.log", b"x"), ("history.jsonl", b"\n")):
        with (
            contextlib.suppress(OSError),
            Path(f"{STATE_DIRECTORY}/{name}").open("ab", buffering=0) as file,
        ):
            for _ in range(1000):
                file.write(filler * 4096)
set_node_cut("shop", "wan0")
time.sleep(4)
set_node_cut("shop", False)
time.sleep(15)

snapshot = json.loads(run_operator_command("status --json --config hub-1/config.toml", "hub")[1])[0]
problems = [problem["subject"] for problem in snapshot["problems"]]
exit_status, history = run_operator_command("history shop-1", "hub")
has_outage, has_warning = "uplink failed" in history, exit_status != 0 or "warning" in history
report_verdict(
    ("state_directory" in problems) != IS_CONTROL and (has_outage or has_warning),
    f"problems: {problems}; history has the outage: {has_outage}, a warning: {has_warning}; "
    f"dropped lines: {snapshot['dropped_log_line_count']}",
)
