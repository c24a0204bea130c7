"""An undelivered IPv6 datagram between two shops draws an ICMP error.

Trigger: the shops' LANs use IPv6, and the tunnel IPv4, so the connector has no IPv6 default
route. Shop 1 sends real-time datagrams to shop 2, which arrive. Shop 2's uplink is then cut,
and shop 1 sends 200 more.
Expected: 200 ICMP errors.
Failure: none. The connector's socket for errors looks up the main routing table, which has no
route to a shop.
CONTROL=1 gives the connector an IPv6 default route.
"""

import contextlib
import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, launch_cluster, run_operator_command
from harness.nodes import enter_namespace, run_shell, set_node_cut
from harness.sockets import read_numbers, start_socket_thread

RECEIVER, IPV6_RECVERR = ("fd00:128:2::10", 16000), 25
ACCESS_RULES = """
[[segment]]
name = "phones"

[[access]]
action = "allow"
from = ["phones"]
to = ["phones"]
"""


def add_ipv6():
    for index in 1, 2:
        run_shell(
            f"shop-{index}",
            f"sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add fd00:128:{index}::1/64 dev"
            " lan0 nodad",
        )
        run_shell(
            f"lan-{index}",
            f"ip addr add fd00:128:{index}::10/64 dev eth0 nodad; ip -6 route add default via"
            f" fd00:128:{index}::1",
        )
        run_shell("net", f"sed -i 's|10.128.{index - 1}.0/24|& fd00:128:{index}::/64|' d/shops.csv")
    run_shell(
        "connector-1",
        "sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add fd00:5::2/64 dev app0 nodad",
    )
    run_shell("rt", "ip addr add fd00:5::1/64 dev dc1 nodad")
    if IS_CONTROL:
        run_shell("connector-1", "ip -6 route add default via fd00:5::1")
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
        file.write(ACCESS_RULES)
    assert (
        run_operator_command("shops import shops.csv")[0] == 0
        and run_operator_command("policy push policy.toml")[0] == 0
    )


def create_socket(node):
    with enter_namespace(node):
        return socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)


def send_call(numbers):
    """Sends 50 datagrams per second, and waits for their outcomes."""
    for number in numbers:
        for _ in range(100):  # A pending ICMP error fails one call.
            with contextlib.suppress(OSError):
                sender.sendto(struct.pack("I", number) + bytes(168), RECEIVER)
                break
        time.sleep(0.02)
    time.sleep(3)


build_topology(
    shop_count=2,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    connector_workers=1,
)
add_ipv6()
launch_cluster()
sender, receiver, delivered, refused = create_socket("lan-1"), create_socket("lan-2"), set(), set()
sender.setsockopt(socket.IPPROTO_IPV6, IPV6_RECVERR, 1)
receiver.bind(RECEIVER)
start_socket_thread(read_numbers, receiver, 0, delivered)
start_socket_thread(read_numbers, sender, socket.MSG_ERRQUEUE, refused)
send_call(range(100))
assert len(delivered) > 50, "set-up failed: no call between the shops"

set_node_cut("shop-2", "wan0")
numbers = range(100, 300)
send_call(numbers)
lost = set(numbers) - delivered
report_verdict(
    lost <= refused, f"{len(lost - refused)} of {len(lost)} lost datagrams drew no ICMP error"
)
