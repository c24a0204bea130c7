"""An enrollment that reports success has enrolled its key, and the replaced key stays revoked.

Trigger: a replacement device uses its token after `shops token` for the same shop has read the
inventory, and before it commits. The command is paused there to make the race repeatable.
Expected: either `enroll` fails, or the new device's key is the shop's key afterwards.
Failure: `enroll` succeeds and the gateways revoke the old key. The commit then drops the
enrollment: the new device cannot connect, and the replaced device's key works again.
CONTROL=1 runs `shops token` after the enrollment.
"""

import fcntl
import json
import os
import signal
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, start_process
from harness.single_host import is_shop_served, run_on_host, run_setup, start_on_host
from harness.sockets import start_echo_server


def get_shop_key():
    return json.loads(run_setup("shops list --json"))[0]["key"]


add_node("host")
run_setup("init d", ".")
for gateway in "hub-1", "hub-2", "connector-1", "shop-1":
    start_on_host(gateway)
start_echo_server("host", ("127.0.0.1", 8080))
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"
old_key = get_shop_key()
with Path(f"{RUN_DIRECTORY}/d/token").open("w") as file:
    file.write(run_setup("shops token shop-1"))

# While this process holds the store's lock, the command reads everything and then polls for the
# lock.
lock = os.open(f"{RUN_DIRECTORY}/d/store", os.O_RDONLY)
fcntl.flock(lock, fcntl.LOCK_EX)
command = None
if not IS_CONTROL:
    command = start_process(
        "host", BINARY, "shops", "token", "shop-1", "--config", "d/operator.toml"
    )
    time.sleep(1)
    command.send_signal(signal.SIGSTOP)
os.close(lock)

is_enrolled = run_on_host("enroll replacement --token-file token")[0] == 0
time.sleep(2)
if command:
    command.send_signal(signal.SIGCONT)
    command.wait()
else:
    run_setup("shops token shop-1")
is_old_device_served = wait_until(is_shop_served, 15) is not None
has_old_key = get_shop_key() == old_key
report_verdict(
    not (is_enrolled and has_old_key),
    f"enroll succeeded: {is_enrolled}; the shop has its old key: {has_old_key}; "
    f"the replaced device carries traffic: {is_old_device_served}",
)
