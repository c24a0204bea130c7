"""`systemctl stop` drains a connector, whose open flows can finish within drain_timeout_s.

Trigger: `systemctl stop` (or a restart, or a shutdown) after the new process of a `systemctl
reload` has taken over, and before it has connected. The hubs are paused for about a second, to
make that interval as long as a slow link does.
CONTROL=1 has the same pause, and stops the unit after the reload has ended.
Expected: an open connection works for 3 s after the stop request.
Failure: systemd kills the new process with SIGKILL as soon as the old one exits, which resets
the connection. Needs systemd_hosts.py.
"""

import signal
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket
from harness.systemd_hosts import COMMON_DIRECTORY, Host, prepare_root_and_package

build_single_shop()
prepare_root_and_package()
# The connector's host gets the hubs' directory store at the path of the unit. A bind mount keeps
# the files' identity.
Path(f"{RUN_DIRECTORY}/d/connector-1").rename(f"{COMMON_DIRECTORY}/connector-1")
Path(f"{RUN_DIRECTORY}/d/store").rename(f"{COMMON_DIRECTORY}/store")
Path(f"{RUN_DIRECTORY}/d/store").symlink_to(f"{COMMON_DIRECTORY}/store")
host = Host("dc")
host.boot()
host.install_package()
host.install_directory("/shared/connector-1", "connector")
host.run(
    "mkdir /etc/nestgate/store; mount --bind /shared/store /etc/nestgate/store; chown -R nestgate:"
    " /etc/nestgate/store; systemctl start nestgate@connector"
)
gateways = start_single_shop()
wait_until_connected()


def read_log():
    return host.run("journalctl --unit nestgate@connector --output cat").stdout


def signal_hubs(signal_number):
    for name in "hub-1", "hub-2":
        gateways[name].send_signal(signal_number)


connection = open_socket("lan", socket.SOCK_STREAM, timeout=10)
connection.connect(PAYMENT_ENDPOINT)
connection.send(b"x")
connection.recv(1)
signal_hubs(signal.SIGSTOP)
host.run("systemctl reload --no-block nestgate@connector")
assert wait_until(lambda: "a new process has taken over" in read_log(), 8) is not None, (
    "set-up failed: no handover"
)
if IS_CONTROL:
    signal_hubs(signal.SIGCONT)
    assert wait_until(lambda: "Reloaded nestgate" in read_log(), 15) is not None, (
        "set-up failed: the reload did not end"
    )
host.run("systemctl stop --no-block nestgate@connector")
time.sleep(0.2)
signal_hubs(signal.SIGCONT)

outcome, started_at = "worked", time.monotonic()
try:
    while time.monotonic() - started_at < 3:
        connection.send(b"x")
        if not connection.recv(1):
            raise EOFError
        time.sleep(0.05)
except (OSError, EOFError) as error:
    outcome = f"failed with {error!r}"
elapsed_s = time.monotonic() - started_at
was_killed = "with signal SIGKILL" in read_log()
report_verdict(
    outcome == "worked",
    f"the open connection {outcome} after {elapsed_s:.1f} s; systemd sent SIGKILL: {was_killed}",
)
