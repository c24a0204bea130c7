"""`doctor` exits 1 if the gateway cannot run.

Trigger: another program listens on the TCP port of a hub's `enrollment_listen`, which `init`
sets to the port of `listen`.
Expected: `doctor` exits 1, or the hub runs.
Failure: `doctor` prints only "ok" and exits 0, and the hub exits at once with "Address already
in use".
CONTROL=1 leaves the port free.
"""

import atexit
import socket
import time

from harness.case import BINARY, IS_CONTROL, kill_children, report_verdict
from harness.cluster import run_operator_command
from harness.nodes import start_process
from harness.single_shop import build_single_shop
from harness.sockets import open_socket

build_single_shop(
    "--hub 192.0.2.1:7000 --private-ip 192.0.2.1 --service 10.0.0.0/16 --uplink fiber=wan0"
)
atexit.register(kill_children)
if not IS_CONTROL:
    other_program = open_socket("hub", socket.SOCK_STREAM, ("192.0.2.1", 7000))
    other_program.listen(1)
exit_status, _ = run_operator_command("doctor --config hub-1/config.toml", "hub")
hub = start_process("hub", BINARY, "hub", "--config", "d/hub-1/config.toml")
time.sleep(3)
is_running = hub.poll() is None
report_verdict(
    (exit_status == 0) == is_running, f"`doctor` exited {exit_status}; the hub runs: {is_running}"
)
