"""Access rules hold between a shop's LANs, traffic for other shops stays off the uplinks, and no
gateway with its disk returns to an older inventory.

Trigger: the shop's other hubs cannot reach the store. The operator adds a guest prefix to the
shop and imports a new shop; the shop applies both through its active hub. That hub then
crashes.
Expected: guests still cannot reach the till, and datagrams for the new shop still stay off the
uplink.
Failure: the shop takes the next hub's older inventory entry and saves it, so both pass.
With CONTROL=1, all hubs reach the store.
"""

import contextlib
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    build_topology,
    get_active_hub,
    kill_gateway,
    launch_cluster,
    run_operator_command,
)
from harness.nodes import add_node, connect_nodes, enter_namespace, run_shell
from harness.single_shop import LAN_ADDRESS, edit_config
from harness.sockets import is_echoed, open_socket, start_echo_server

TILL, NEW_SHOP_DEVICE = (LAN_ADDRESS, 5900), ("10.140.0.5", 5000)
PAYLOAD = b"payload for another shop"
ETH_P_ALL = 3
RULES = """
[[segment]]
name = "guests"
prefix_positions = [2]

[[access]]
action = "deny"
from = ["guests"]
"""
BLOCK_STORE = """nft -f - <<END
table ip partition { chain output { type filter hook output priority 0; tcp dport 2379 drop; }; }
END"""


def run_command(arguments):
    exit_status, output = run_operator_command(arguments)
    assert exit_status == 0, f"set-up failed: {output}"


def is_payload_on_uplink():
    with enter_namespace("net"):
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
    capture.bind(("s1u0", 0))
    capture.settimeout(0.1)
    open_socket("lan-1").sendto(PAYLOAD, NEW_SHOP_DEVICE)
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


build_topology(shop_count=1, hub_count=3, connector_count=1, has_lte=False, has_delay=False)
add_node("guest")
connect_nodes("guest", "eth0", "10.129.0.10", "shop-1", "lan1", "10.129.0.1")
edit_config("shop-1", '["lan0"]', '["lan0", "lan1"]')
launch_cluster()
start_echo_server("lan-1", TILL)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(RULES)
run_command("policy push policy.toml")
run_command("policy status --wait 10s")

active_hub = get_active_hub("shop-1")
for hub in () if IS_CONTROL else {"hub-1", "hub-2", "hub-3"} - {active_hub}:
    run_shell(hub, BLOCK_STORE)
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write("name,prefixes\nshop-1,10.128.0.0/24 10.129.0.0/24\nshop-9,10.140.0.0/24\n")
run_command("shops import shops.csv")
assert wait_until(lambda: not any(probe_violations().values()), 15) is not None, (
    "set-up failed: the import is not applied"
)

kill_gateway(active_hub)
assert wait_until(lambda: get_active_hub("shop-1") not in (None, active_hub), 15) is not None, (
    "set-up failed: no failover"
)
time.sleep(4)
violations = probe_violations()
report_verdict(not any(violations.values()), f"4 s after the failover: {violations}")
