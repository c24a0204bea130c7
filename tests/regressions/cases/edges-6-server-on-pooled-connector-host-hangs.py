"""A connection to an address of a service works through whichever connector the shop prefers.

Trigger: a pool of two, and no fault. A server runs on the host of the shop's second connector,
on an address in the service's prefix, such as SSH or a DNS resolver.
Expected: the device's connection and its UDP query are answered.
Failure: connect() hangs. The server's SYN-ACK is for a socket on the first connector, and the
second does not pass on the packets of its own host.
CONTROL=1 runs the server on the first connector's host.
"""

import socket

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology, find_preferred_connector, launch_cluster
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread


def answer_queries(server):
    while True:
        server.sendto(*server.recvfrom(999))


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
first = find_preferred_connector(1)
host = first if IS_CONTROL else 3 - first
address = (f"10.0.{10 + host}.2", 2222)
start_echo_server(f"connector-{host}", address)
start_socket_thread(answer_queries, open_socket(f"connector-{host}", bind=address))

has_udp = any(is_echoed("lan-1", address, socket.SOCK_DGRAM, timeout=2) for _ in range(3))
has_tcp = is_echoed("lan-1", address, timeout=10)
report_verdict(has_tcp and has_udp, f"TCP passes: {has_tcp}; UDP: {has_udp}")
