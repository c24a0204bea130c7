"""Access rules cover the gateway's addresses in other LANs, as `explain` says.

Trigger: the rules deny the guests everything. A guest connects to servers on the gateway's
addresses, and to a port that the host translates for a container.
Expected: it reaches only the address in its own LAN, in IPv4 and IPv6, while the gateway runs, is
stopped, or has booted. A till, and the gateway's own host, are not affected.
Failure: the rules apply only to forwarded packets, so the guest reaches every address.
CONTROL=1 connects to a till instead of the gateway's address in the tills' LAN.
"""

import contextlib
import socket
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node, connect_nodes, enter_namespace, run_shell
from harness.segmented_shop import (
    GUEST_ADDRESS,
    GUEST_SEGMENT,
    build_segmented_shop,
    reboot_shop,
    stop_process,
)
from harness.single_shop import (
    LAN_ADDRESS,
    extend_policy,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)

PORT, PUBLISHED_PORT = 2222, 8080
OWN_ADDRESSES = ["10.129.0.1", "fd01:2::1"]
OTHER_ADDRESSES = [LAN_ADDRESS] if IS_CONTROL else ["10.128.0.1", "fd01:1::1"]


def open_listener(node):
    with enter_namespace(node):
        return socket.create_server(("::", PORT), family=socket.AF_INET6, dualstack_ipv6=True)


def can_connect(node, address, port=PORT, source=None):
    with enter_namespace(node), contextlib.suppress(OSError):
        socket.create_connection((address, port), 3, source).close()
        return True
    return False


def check_guest(state):
    # Each attempt needs neighbor discovery again.
    run_shell("guest", "ip neigh flush all")
    for address in OWN_ADDRESSES + OTHER_ADDRESSES:
        if can_connect("guest", address) != (address in OWN_ADDRESSES):
            faults.append(f"{state}: {address}")


build_segmented_shop()
add_node("container")
connect_nodes("container", "eth0", "172.17.0.2", "shop", "docker0", "172.17.0.1")
run_shell(
    "shop",
    "ip addr add fd01:1::1/64 dev lan0; ip addr add fd01:2::1/64 dev lan1; "
    "nft 'table ip containers { chain ports { type nat hook prerouting priority dstnat; "
    f"tcp dport {PUBLISHED_PORT} fib daddr type local dnat to 172.17.0.2:{PORT}; }}; }}'",
)
run_shell("guest", "ip addr add fd01:2::10/64 dev eth0; ip -6 route add default via fd01:2::1")
Path(RUN_DIRECTORY, "d/shops.csv").write_text(
    "name,prefixes\nshop-1,10.128.0.0/24 10.129.0.0/24 fd01:1::/64 fd01:2::/64\n"
)
run_on_hub("shops import shops.csv")
listeners = [open_listener(node) for node in ("shop", "lan", "guest", "container")]
shop = start_single_shop()["shop-1"]
wait_until_connected()
for address in OWN_ADDRESSES + OTHER_ADDRESSES:
    assert can_connect("guest", address), f"set-up failed: no rule denies {address}"
assert can_connect("guest", "10.128.0.1", PUBLISHED_PORT), "set-up failed: no translation"
extend_policy(f'\n{GUEST_SEGMENT}[[access]]\naction = "deny"\nfrom = ["guests"]\n')

faults = []
check_guest("running")
if not (
    can_connect("lan", "10.129.0.1")
    and can_connect("shop", GUEST_ADDRESS, source=("10.128.0.1", 0))
):
    faults.append("an allowed flow")
if not IS_CONTROL:
    if can_connect("guest", "10.128.0.1", PUBLISHED_PORT):
        faults.append("the published port")
    for address, verdict in ("10.128.0.1", "\ndenied:"), ("10.129.0.1", "\nallowed:"):
        command = f"cd d; '{BINARY}' explain --from {GUEST_ADDRESS} --to {address}:{PORT} || true"
        output = run_shell("hub", command)
        if verdict not in output or "opened by the shop" not in output:
            faults.append(f"explain: {address}")
stop_process(shop)
check_guest("stopped")
reboot_shop()
check_guest("booted")
report_verdict(not faults, f"wrong verdicts: {faults}")
