"""Datagrams up to 65,527 bytes pass, and one that is not delivered draws an ICMP error.

Trigger: a pool of two connectors, and no fault. A device sends routed UDP datagrams of 3,000
bytes (three fragments), each from a new socket, to a shop that prefers the other connector. A
server then sends datagrams of 30,000 bytes to that shop, also through the first connector.
Expected: each datagram arrives.
Failure: many vanish without an error. The fragments that have waited for the lookup of the
flow's owner go to the connector's reassembler, and the later ones pass it.
CONTROL=1 sends datagrams that need no fragments.
"""

import contextlib
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology,
    find_preferred_connector,
    get_lan_address,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
)
from harness.sockets import IP_RECVERR, SO_RCVBUFFORCE, open_socket

DATAGRAM_COUNT = 100
ACCESS_RULE = (
    '\n[[segment]]\nname = "lan"\n\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n'
)


def send_datagrams(node, port, length):
    """Returns the numbers of delivered and of refused datagrams."""
    address = get_lan_address(shops[2]), port
    receiver = open_socket(f"lan-{shops[2]}", bind=address, timeout=0)
    receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
    senders = [open_socket(node) for _ in range(DATAGRAM_COUNT)]
    for sender in senders:
        sender.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
        sender.sendto(bytes(1000 if IS_CONTROL else length), address)
        time.sleep(0.06)
    time.sleep(2.5)
    delivered_count = 0
    with contextlib.suppress(BlockingIOError):
        while receiver.recv(65536):
            delivered_count += 1
    errors = [sender.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) for sender in senders]
    return delivered_count, sum(map(bool, errors))


build_topology(
    shop_count=9,
    hub_count=2,
    connector_count=2,
    has_etcd=False,
    has_lte=False,
    connector_workers=1,
    min_preferred_connectors=2,
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULE)
exit_code, output = run_operator_command("policy push policy.toml")
assert exit_code == 0, output
launch_cluster()
shops = {find_preferred_connector(shop): shop for shop in SHOP_NUMBERS}
assert len(shops) == 2, "set-up failed: all shops prefer one connector"
route_to_connectors([1])
for node in f"lan-{shops[1]}", "app":
    # The sender learns the path's MTU from the error for this datagram.
    open_socket(node).sendto(bytes(1472), (get_lan_address(shops[2]), 9997))
time.sleep(0.5)

from_shop = send_datagrams(f"lan-{shops[1]}", 9998, 3000)
from_server = send_datagrams("app", 9999, 30_000)
report_verdict(
    from_shop[0] == from_server[0] == DATAGRAM_COUNT,
    f"(delivered, refused) of {DATAGRAM_COUNT} datagrams: {from_shop} from another shop,"
    f" {from_server} from the data centre",
)
