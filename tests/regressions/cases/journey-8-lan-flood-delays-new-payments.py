"""One device's bulk does not delay the shop's new payments (LOAD-5).

Trigger: a shop's gateway has a CPU quota of 10%, like a small device. A LAN device sends 250 Mbit/s
of routed UDP of the bulk class to the data centre. A till opens five payment connections a second.
CONTROL=1 leaves out the bulk.
Expected: each payment has its answer within 1 s.
Failure: SYNs share the TUN device's queue with the bulk, and are dropped. Payments take up to 20 s.
"""

import socket
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import (
    SERVER_ADDRESS,
    build_topology_with_uplinks,
    launch_cluster_on_slow_links,
    limit_cpu,
)
from harness.nodes import fork_in_node
from harness.sockets import is_echoed, open_socket, start_echo_server, start_thread

UDP_SEGMENT, BATCH_LENGTH, PAYMENT_PORT = 103, 12_000, 8583
BULK_BYTES_PER_S = get_option("BULK_MBIT", 250) * 125_000


def send_bulk(address, end_time):
    sender, start_time, byte_count = socket.socket(type=socket.SOCK_DGRAM), time.time(), 0
    sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 1200)
    while time.time() < end_time:
        while byte_count < (time.time() - start_time) * BULK_BYTES_PER_S:
            byte_count += sender.sendto(bytes(BATCH_LENGTH), address)
        time.sleep(0.002)


def time_payment(durations):
    start_time = time.time()
    is_answered = is_echoed("lan-1", (SERVER_ADDRESS, PAYMENT_PORT), timeout=10)
    durations.append(time.time() - start_time if is_answered else float("inf"))


build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
launch_cluster_on_slow_links()
limit_cpu("shop-1", get_option("QUOTA_US", 1000), 10_000)
start_echo_server("app", (SERVER_ADDRESS, PAYMENT_PORT))
sink_address = (SERVER_ADDRESS, 33000)
sink = open_socket("app", bind=sink_address)
if not IS_CONTROL:
    fork_in_node("lan-1", send_bulk, sink_address, time.time() + 25)
time.sleep(2)
durations, threads = [], []
for _ in range(50):
    threads.append(start_thread(time_payment, durations))
    time.sleep(0.2)
for thread in threads:
    thread.join()
slow_count, failed_count = sum(it > 1 for it in durations), durations.count(float("inf"))
report_verdict(
    slow_count == 0,
    f"{slow_count} of {len(durations)} payments took over 1 s; {failed_count} failed after 10 s",
)
