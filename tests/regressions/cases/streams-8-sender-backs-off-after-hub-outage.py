"""Senders block during a hub outage, and their flows resume within 3 s of a hub's return.

Trigger: 24 clients each send 25 to 95 kB/s in writes of 50 to 700 bytes, with default kernel
settings. All hubs are cut off for 20 s.
Expected: after the hubs return, no flow stalls for 3 s.
Failure: several flows stall for 5 to 15 s. The shop's socket has advertised more window than
its fixed buffer holds, and dropped segments. Their sender waits for a retransmission timeout
that has doubled throughout the outage.
CONTROL=1 sends the same rates in writes of 8,000 bytes.
"""

import itertools
import socket
import time

from harness.case import IS_CONTROL, report_verdict, sleep_until
from harness.nodes import set_node_cut
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

ADDRESS, OUTAGE_SECONDS, WATCH_SECONDS = (SERVER_ADDRESS, 25000), 20, 16
WRITE_SIZES = [8000] * 24 if IS_CONTROL else [50, 80, 120, 200, 300, 400, 500, 700] * 3


def send_steadily(connection, write_size, bytes_per_second):
    write_at = time.time()
    while True:
        connection.sendall(bytes(write_size))
        write_at += write_size / bytes_per_second
        sleep_until(write_at)


def record_arrivals(connection, arrival_times):
    while connection.recv(1 << 16):
        arrival_times.append(time.time())


def get_longest_stall(arrival_times, start, end):
    times = [start, *(it for it in arrival_times if start < it < end), end]
    return max(later - earlier for earlier, later in itertools.pairwise(times))


build_single_shop()
start_single_shop()
wait_until_connected()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS)
listener.listen(1)
arrivals = [[] for _ in WRITE_SIZES]
for index, (write_size, arrival_times) in enumerate(zip(WRITE_SIZES, arrivals, strict=False)):
    client = open_socket("lan", socket.SOCK_STREAM)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client.connect(ADDRESS)
    start_socket_thread(record_arrivals, listener.accept()[0], arrival_times)
    start_socket_thread(send_steadily, client, write_size, 25_000 + 3000 * index)
time.sleep(2)
set_node_cut("hub")
time.sleep(OUTAGE_SECONDS)
set_node_cut("hub", False)
returned_at = time.time()
time.sleep(WATCH_SECONDS)
stalls = [get_longest_stall(it, returned_at, returned_at + WATCH_SECONDS) for it in arrivals]
late_count = sum(stall > 3 for stall in stalls)
report_verdict(
    late_count == 0,
    f"after the hubs returned, {late_count} of {len(stalls)} flows stalled over 3 s, the longest"
    f" {max(stalls):.1f} s",
)
