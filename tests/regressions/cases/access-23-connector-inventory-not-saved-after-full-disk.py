"""Traffic for the shops stays off a connector's uplink at boot and while it waits for the store.

Trigger: the connector's disk is full for 3 s, in which the operator imports a new shop. The
disk then has space, and the connector acknowledges a later version. Its host reboots.
Expected: after `nestgate guard`, a server's datagrams for the new shop are refused.
Failure: the connector never repeats the failed write of its inventory, so they leave in clear
on the default route.
With CONTROL=1, the disk is never full.
"""

import atexit
import contextlib
import ctypes
import signal
import socket
import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import enter_namespace, run_shell
from harness.single_shop import (
    build_single_shop,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

CLONE_NEWNS = 0x20000
assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
subprocess.run(["mount", "--make-rprivate", "/"], check=True)


NEW_SHOP_DEVICE = ("10.140.0.5", 5000)
PAYLOAD = b"payload for a shop"
STATE_DIRECTORY = "d/connector-1/state"
ETH_P_ALL = 3


def is_payload_on_uplink():
    with enter_namespace("net"):
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
    capture.bind(("dc0", 0))
    capture.settimeout(0.1)
    open_socket("app").sendto(PAYLOAD, NEW_SHOP_DEVICE)
    deadline = time.monotonic() + 0.5
    while time.monotonic() < deadline:
        with contextlib.suppress(TimeoutError):
            if PAYLOAD in capture.recv(65536):
                return True
    return False


build_single_shop()
run_shell("dc", f"mkdir -p {STATE_DIRECTORY}; mount -t tmpfs -o size=1m state {STATE_DIRECTORY}")
atexit.register(run_shell, "dc", f"umount -l {STATE_DIRECTORY}")
connector = start_single_shop()["connector-1"]
wait_until_connected()

if not IS_CONTROL:
    run_shell("dc", f"head -c 2M /dev/zero > {STATE_DIRECTORY}/filler 2> /dev/null || true")
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write("name,prefixes\nshop-9,10.140.0.0/24\n")
run_on_hub("shops import shops.csv")
time.sleep(3)
run_shell("dc", f"rm -f {STATE_DIRECTORY}/filler")
run_on_hub("policy push policy.toml")
run_on_hub("policy status --wait 20s --skip-offline || true")
time.sleep(15)
assert not is_payload_on_uplink(), (
    "set-up failed: the running connector does not intercept the new shop"
)

connector.send_signal(signal.SIGINT)
connector.wait()
run_shell("dc", f"'{BINARY}' cleanup; '{BINARY}' guard --config d/connector-1/config.toml")
is_leaked = is_payload_on_uplink()
report_verdict(
    not is_leaked, f"after the boot, payload is in clear on the connector's uplink: {is_leaked}"
)
