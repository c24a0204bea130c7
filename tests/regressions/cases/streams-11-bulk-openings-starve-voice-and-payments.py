"""No device can take what others need, and bulk gives way to voice and payments.

Trigger: a shop has an uplink of 2 Mbit/s, a call and a till. Another device scans the TCP ports
of one server for 10 s, at 10,000 SYNs per second. The policy classifies these ports as bulk.
Expected: the call loses under 2% of its datagrams, and the till's requests take under 0.5 s
(the RTT is 25 ms). Each new payment connects, is answered and ends within 1 s.
Failure: the call loses about a quarter, and requests take over 1 s. The openings and resets of
bulk flows travel on the control flow, which goes before voice and payments, and has no limit
per owner.
CONTROL=1 scans UDP ports at the same rate, which also overloads the uplink.
"""

import math
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict, sleep_until
from harness.cluster import build_topology, launch_cluster, start_call
from harness.nodes import fork_in_node, run_shell
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import receive_exactly, start_echo_server, start_thread

SCANNER, TARGET, PACKETS_PER_SECOND, SCAN_SECONDS = "10.128.0.11", "10.0.5.8", 10_000, 10


def build_syn(source_port, destination_port):
    header = struct.pack("!HHIIBBHHH", source_port, destination_port, 1, 0, 5 << 4, 2, 1024, 0, 0)
    pseudo_header = (
        socket.inet_aton(SCANNER)
        + socket.inet_aton(TARGET)
        + struct.pack("!HH", socket.IPPROTO_TCP, len(header))
    )
    checksum = -sum(struct.unpack("!16H", pseudo_header + header)) % 0xFFFF
    return header[:16] + struct.pack("!H", checksum) + header[18:]


def scan_ports(start):
    scanner = (
        socket.socket(type=socket.SOCK_DGRAM)
        if IS_CONTROL
        else socket.socket(type=socket.SOCK_RAW, proto=socket.IPPROTO_TCP)
    )
    scanner.bind((SCANNER, 0))
    for index in range(PACKETS_PER_SECOND * SCAN_SECONDS):
        if index % 20 == 0:
            sleep_until(start + index / PACKETS_PER_SECOND)
        port = 30000 + index % 30000
        scanner.sendto(build_syn(50000 + index // 30000, port), (TARGET, port))


def time_request(durations, connection):
    """Appends a request's (start time, duration). A failed request takes an infinite time."""
    sent_at = time.time()
    try:
        connection.sendall(bytes(256))
        receive_exactly(connection, 256)
        durations.append((sent_at, time.time() - sent_at))
    except (OSError, EOFError):
        durations.append((sent_at, math.inf))


def time_new_payment(request_durations, payment_durations):
    started_at = time.time()
    try:
        with socket.create_connection(PAYMENT_ENDPOINT, timeout=20) as connection:
            connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            time_request(request_durations, connection)
            connection.shutdown(socket.SHUT_WR)
            has_ended = connection.recv(1) == b""
        payment_durations.append((started_at, time.time() - started_at if has_ended else math.inf))
    except OSError:
        payment_durations.append((started_at, math.inf))


def send_payments(end_time):
    """Returns the durations of all requests, and of the payments on new connections."""
    request_durations, new_durations, threads = [], [], []

    def send_on_held_connection():
        connection = socket.create_connection(PAYMENT_ENDPOINT, timeout=20)
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        while (sent_at := time.time()) < end_time:
            time_request(request_durations, connection)
            sleep_until(sent_at + 0.05)

    threads.append(start_thread(send_on_held_connection))
    while time.time() < end_time:
        threads.append(start_thread(time_new_payment, request_durations, new_durations))
        time.sleep(0.2)
    for thread in threads:
        thread.join()
    return request_durations, new_durations


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, fiber_mbit=2
)
run_shell("lan-1", f"ip addr add {SCANNER}/24 dev eth0")
run_shell("app", f"ip addr add {TARGET}/24 dev eth0")
launch_cluster()
start = time.time() + 5
end = start + SCAN_SECONDS
wait_for_scan = fork_in_node("lan-1", scan_ports, start)
start_echo_server("app", PAYMENT_ENDPOINT)
get_call = start_call(1, end + 2)
wait_for_payments = fork_in_node("lan-1", send_payments, end + 2)
all_requests, new_requests = wait_for_payments()
wait_for_scan()

call = [
    number in direction["delivered"]
    for direction in get_call()
    for number, sent_at in direction["sent"].items()
    if start <= sent_at < end
]
loss = call.count(False) / len(call)
longest_request, longest_new_payment = (
    max(duration for sent_at, duration in requests if start <= sent_at < end)
    for requests in (all_requests, new_requests)
)
report_verdict(
    loss < 0.02 and longest_request < 0.5 and longest_new_payment < 1,
    f"the call lost {loss:.0%} of its datagrams, and the longest payment request took"
    f" {longest_request:.2f} s, or {longest_new_payment:.2f} s on a new connection",
)
