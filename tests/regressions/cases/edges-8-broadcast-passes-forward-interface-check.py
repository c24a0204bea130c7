"""Tunnel traffic from an interface outside `interfaces` is dropped, also that for a forward.

Trigger: `interfaces` lists only the tills' LAN, and a UDP [[forward]] listens on 0.0.0.0. A guest
on another interface, and the uplink's router, send to their subnet's broadcast address.
Expected: neither datagram reaches the server, and a till's does.
Failure: both pass through the tunnel. The check matches only destinations of the type `local`.
CONTROL=1 sends to the gateway's unicast addresses on those interfaces.
"""

import contextlib
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, launch_cluster
from harness.nodes import add_node, connect_nodes
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket

PORT = 5514
FORWARD = f"""
[[forward]]
transport = "udp"
listen = "0.0.0.0:{PORT}"
destination = "{SERVER_ADDRESS}:{PORT}"
"""
DESTINATIONS = {
    "lan-1": "10.128.0.1",
    "guest": "192.168.50.1" if IS_CONTROL else "192.168.50.255",
    "net": "172.22.1.2" if IS_CONTROL else "172.22.1.255",
}

add_node("guest")
build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
connect_nodes("guest", "eth0", "192.168.50.10", "shop-1", "guest0", "192.168.50.1")
with Path(RUN_DIRECTORY, "d/shop-1/config.toml").open("r+") as file:
    assert 'interfaces = ["lan0"]' in file.read()
    file.write(FORWARD)
launch_cluster()
server = open_socket("app", bind=(SERVER_ADDRESS, PORT), timeout=1)
for node, address in DESTINATIONS.items():
    sender = open_socket(node)
    sender.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
    for _ in range(5):
        sender.sendto(node.encode(), (address, PORT))
        time.sleep(0.1)

senders = set()
with contextlib.suppress(TimeoutError):
    while True:
        senders.add(server.recv(100).decode())
assert "lan-1" in senders, "set-up failed: a till cannot use the forward"
report_verdict(senders == {"lan-1"}, f"the server received datagrams from {sorted(senders)}")
