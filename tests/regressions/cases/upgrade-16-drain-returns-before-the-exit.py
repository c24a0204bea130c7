"""`drain` returns after the gateway has exited.

Trigger: a hub's standard error is blocked, as when its log collector hangs. The operator drains
the hub and starts it again.
Expected: the new hub runs.
Failure: `drain` prints "has stopped" a second before the process exits, and the new hub fails
with "Address already in use".
CONTROL=1 leaves standard error unblocked.
"""

import atexit
import fcntl
import os
import subprocess
import time

from harness.case import (
    BINARY,
    IS_CONTROL,
    RUN_DIRECTORY,
    kill_children,
    report_verdict,
    wait_until,
)
from harness.cluster import run_operator_command
from harness.nodes import enter_namespace, start_process
from harness.single_shop import build_single_shop

HUB_COMMAND = [BINARY, "hub", "--config", "d/hub-1/config.toml"]
build_single_shop(
    "--hub 192.0.2.1:7000 --private-ip 192.0.2.1 --service 10.0.0.0/16 --uplink fiber=wan0"
)
atexit.register(kill_children)
read_end, write_end = os.pipe()
if not IS_CONTROL:
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
with enter_namespace("hub"):
    old_hub = subprocess.Popen(HUB_COMMAND, cwd=RUN_DIRECTORY, stderr=write_end)
assert (
    wait_until(lambda: run_operator_command("status --config hub-1/config.toml", "hub")[0] == 0, 10)
    is not None
), "set-up failed"
exit_status, _ = run_operator_command("drain --config hub-1/config.toml", "hub")
returned_at = time.time()
new_hub = start_process("hub", *HUB_COMMAND)
old_hub.wait()
delay = time.time() - returned_at
time.sleep(2)
report_verdict(
    exit_status == 0 and new_hub.poll() is None,
    f"the old hub exited {delay:.2f} s after `drain` had returned; exit status of the new hub:"
    f" {new_hub.poll()}",
)
