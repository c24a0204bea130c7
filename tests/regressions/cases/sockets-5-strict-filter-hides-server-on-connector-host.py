"""A gateway works with a strict reverse-path filter.

Trigger: a pool of two whose hosts have `rp_filter=1`, and no fault. A server runs on the host of
the shop's second connector, on an address in the service's prefix.
Expected: the device's connection and its UDP query are answered.
Failure: both time out. The first connector sends them from the device's address, and the second
host drops them, because it routes that address to its own TUN device.
CONTROL=1 leaves `rp_filter` at 0.
"""

import socket

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology, find_preferred_connector, launch_cluster
from harness.nodes import run_shell
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread


def answer_queries(server):
    while True:
        server.sendto(*server.recvfrom(999))


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
for node in [] if IS_CONTROL else ["connector-1", "connector-2"]:
    run_shell(node, "sysctl -qw net.ipv4.conf.all.rp_filter=1 net.ipv4.conf.default.rp_filter=1")
launch_cluster()
host = 3 - find_preferred_connector(1)
address = (f"10.0.{10 + host}.2", 2222)
start_echo_server(f"connector-{host}", address)
start_socket_thread(answer_queries, open_socket(f"connector-{host}", bind=address))

has_udp = any(is_echoed("lan-1", address, socket.SOCK_DGRAM, timeout=2) for _ in range(3))
has_tcp = is_echoed("lan-1", address, timeout=10)
report_verdict(has_tcp and has_udp, f"TCP passes: {has_tcp}; UDP: {has_udp}")
