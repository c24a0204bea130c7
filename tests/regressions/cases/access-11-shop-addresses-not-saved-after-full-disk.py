"""Access rules and the guard hold at boot, and an acknowledged version is on the disk.

Trigger: the shop's disk is full for 3 s, in which the operator adds a guest prefix to the shop
and imports a new shop. The disk then has space, and the shop acknowledges a version that denies
the guests. Later its host reboots.
Expected: after `nestgate guard`, guests cannot reach the till, and datagrams for the new shop
stay off the uplink.
Failure: the shop never repeats the failed write of shop-addresses.json, so the guard has the
old prefixes, and both pass.
With CONTROL=1, the disk is never full.
"""

import atexit
import contextlib
import ctypes
import socket
import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node, connect_nodes, enter_namespace, run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    build_single_shop,
    edit_config,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_echo_server

CLONE_NEWNS = 0x20000
assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
subprocess.run(["mount", "--make-rprivate", "/"], check=True)


TILL, NEW_SHOP_DEVICE = (LAN_ADDRESS, 5900), ("10.140.0.5", 5000)
PAYLOAD = b"payload for another shop"
STATE_DIRECTORY = "d/shop-1/state"
ETH_P_ALL = 3
RULES = """
[[segment]]
name = "guests"
prefix_positions = [2]

[[access]]
action = "deny"
from = ["guests"]
"""


def is_payload_on_uplink():
    with enter_namespace("net"):
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
    capture.bind(("shop0", 0))
    capture.settimeout(0.1)
    open_socket("lan").sendto(PAYLOAD, NEW_SHOP_DEVICE)
    deadline = time.monotonic() + 0.5
    while time.monotonic() < deadline:
        with contextlib.suppress(TimeoutError):
            if PAYLOAD in capture.recv(65536):
                return True
    return False


def probe_violations():
    return {
        "guest reaches till": is_echoed("guest", TILL),
        "payload in clear on the uplink": is_payload_on_uplink(),
    }


build_single_shop()
add_node("guest")
connect_nodes("guest", "eth0", "10.129.0.10", "shop", "lan1", "10.129.0.1")
edit_config("shop-1", '["lan0"]', '["lan0", "lan1"]')
run_shell("shop", f"mkdir -p {STATE_DIRECTORY}; mount -t tmpfs -o size=1m state {STATE_DIRECTORY}")
atexit.register(run_shell, "shop", f"umount -l {STATE_DIRECTORY}")
shop = start_single_shop()["shop-1"]
wait_until_connected()
start_echo_server("lan", TILL)

if not IS_CONTROL:
    run_shell("shop", f"head -c 2M /dev/zero > {STATE_DIRECTORY}/filler 2> /dev/null || true")
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write("name,prefixes\nshop-1,10.128.0.0/24 10.129.0.0/24\nshop-9,10.140.0.0/24\n")
run_on_hub("shops import shops.csv")
time.sleep(3)
run_shell("shop", f"rm -f {STATE_DIRECTORY}/filler")
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(RULES)
run_on_hub("policy push policy.toml")
run_on_hub("policy status --wait 20s")
time.sleep(15)
assert not any(probe_violations().values()), (
    "set-up failed: the running shop does not apply the rules"
)

shop.terminate()
shop.wait()
run_shell("shop", f"'{BINARY}' cleanup; '{BINARY}' guard --config d/shop-1/config.toml")
violations = probe_violations()
report_verdict(not any(violations.values()), f"after the boot: {violations}")
