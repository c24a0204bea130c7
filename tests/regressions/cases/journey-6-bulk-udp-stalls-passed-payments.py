"""Bulk for one shop stalls no payment of another, also if the pool passes that on (LOAD-1, LOAD-5).

Trigger: a static route leads all shops' packets to one connector, which has a CPU quota of 10%. A
server sends 250 Mbit/s of routed UDP of the bulk class to one shop. Another shop has a payment
connection through the other connector.
CONTROL=1 puts the route and the quota on the payment's own connector.
Expected: the server's bytes stall for under 1 s.
Failure: its segments share the TUN device's queue with the bulk, and are dropped.
"""

import socket
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import (
    SERVER_ADDRESS,
    build_topology_with_uplinks,
    find_preferred_connector,
    get_lan_address,
    launch_cluster_on_slow_links,
    limit_cpu,
    route_to_connectors,
)
from harness.nodes import fork_in_node
from harness.sockets import get_longest_stall, open_socket, start_socket_thread

UDP_SEGMENT, BATCH_LENGTH, PAYMENT_PORT = 103, 12_000, 8583
BULK_BYTES_PER_S = get_option("BULK_MBIT", 250) * 125_000


def send_bulk(address, end_time):
    sender, start_time, byte_count = socket.socket(type=socket.SOCK_DGRAM), time.time(), 0
    sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 1200)
    while time.time() < end_time:
        while byte_count < (time.time() - start_time) * BULK_BYTES_PER_S:
            byte_count += sender.sendto(bytes(BATCH_LENGTH), address)
        time.sleep(0.002)


def write_forever(connection):
    while True:
        connection.sendall(bytes(100))
        time.sleep(0.05)


def read_forever(connection, read_times):
    while connection.recv(65536):
        read_times.append(time.time())


build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]] * 2, hub_count=2, has_etcd=False, connector_workers=1
)
launch_cluster_on_slow_links()
owner = find_preferred_connector(1)
next_hop = owner if IS_CONTROL else 3 - owner
route_to_connectors([next_hop])
limit_cpu(f"connector-{next_hop}", get_option("QUOTA_US", 1000), 10_000)
listener = open_socket("app", socket.SOCK_STREAM, bind=(SERVER_ADDRESS, PAYMENT_PORT))
listener.listen()
till, read_times = open_socket("lan-1", socket.SOCK_STREAM), []
till.connect((SERVER_ADDRESS, PAYMENT_PORT))
start_socket_thread(write_forever, listener.accept()[0])
start_socket_thread(read_forever, till, read_times)
sink_address = (get_lan_address(2), 33000)
sink = open_socket("lan-2", bind=sink_address)
time.sleep(2)
start_time = time.time()
fork_in_node("app", send_bulk, sink_address, start_time + 20)
time.sleep(20)
stall_s = get_longest_stall(read_times, start_time)
report_verdict(stall_s < 1, f"the payment connection stalled for {stall_s} s")
