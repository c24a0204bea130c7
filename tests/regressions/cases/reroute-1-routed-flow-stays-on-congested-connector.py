"""A routed flow leaves a connector that is too slow (LOAD-2).

Trigger: other traffic overloads the link to the shop's connector: a queue of 200 ms, and loss. The
pool's other connector is idle. Sources are preserved (the default), so a move costs the flow
nothing.
Expected: from 25 s after the overload began, a routed UDP flow has the loss and RTT of a new one.
Failure: calls and new flows use the other connector, and the routed flow stays for as long as it
sends.
CONTROL=1 measures a flow that starts 25 s after the overload.
"""

import socket
import statistics
import struct
import time

from harness.case import IS_CONTROL, get_option, report_verdict, sleep_until
from harness.cluster import (
    build_topology_with_uplinks,
    find_preferred_connector,
    launch_cluster_on_slow_links,
    route_to_connectors,
    start_call,
)
from harness.nodes import fork_in_node, run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, send_despite_errors, start_socket_thread

LINK_BYTES_PER_S, PACKET_LENGTH, BUFFER_S = 1_250_000, 1242, 0.2
OVERLOAD_FACTOR, GRACE_S = get_option("OVERLOAD_FACTOR", 1.25), get_option("GRACE_S", 25)
SERVER, rtts = (SERVER_ADDRESS, 5060), []


def send_other_traffic(address):
    sender, start_time, count = socket.socket(type=socket.SOCK_DGRAM), time.time(), 0
    sender.setsockopt(socket.SOL_SOCKET, 32, 16 << 20)  # SO_SNDBUFFORCE
    packets_per_s = OVERLOAD_FACTOR * LINK_BYTES_PER_S / PACKET_LENGTH
    while time.time() < end_time + 1:
        while count < (time.time() - start_time) * packets_per_s:
            sender.sendto(bytes(PACKET_LENGTH - 42), address)
            count += 1
        time.sleep(0.001)


def answer_requests(server):
    while True:
        server.sendto(*server.recvfrom(999))


def record_rtts(client):
    while True:
        sent_at = struct.unpack_from("d", client.recv(999))[0]
        if sent_at > measurement_time:
            rtts.append(time.time() - sent_at)


build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]],
    hub_count=2,
    connector_count=2,
    has_etcd=False,
    connector_workers=1,
)
launch_cluster_on_slow_links()
owner = find_preferred_connector(1)
route_to_connectors([3 - owner])
sink_address = (f"172.21.{owner}.1", 9)
sink = open_socket(f"connector-{owner}", bind=sink_address)
run_shell(
    "net",
    f"tc qdisc add dev dc{owner} root handle 1: tbf rate {8 * LINK_BYTES_PER_S} "
    "burst 5k latency 1s; "
    f"tc qdisc add dev dc{owner} parent 1:1 pfifo limit {int(BUFFER_S * LINK_BYTES_PER_S / 1000)}",
)
fault_time = time.time() + 3
measurement_time = fault_time + GRACE_S
end_time = measurement_time + 10
get_records = start_call(1, end_time)
fork_in_node("net", lambda: (sleep_until(fault_time), send_other_traffic(sink_address)))
client, request_count = open_socket("lan-1"), 0
start_socket_thread(answer_requests, open_socket("app", bind=SERVER))
start_socket_thread(record_rtts, client)
if IS_CONTROL:
    sleep_until(measurement_time)
while (now := time.time()) < end_time:
    send_despite_errors(client, struct.pack("d", now).ljust(500), SERVER)
    request_count += now > measurement_time
    time.sleep(0.05)
call = get_records()[0]
numbers = [number for number, sent_at in call["sent"].items() if sent_at > measurement_time]
call_fraction = sum(number in call["delivered"] for number in numbers) / len(numbers)
assert call_fraction > 0.9, "set-up failed: the shop has not left the connector"
fraction, median_ms = len(rtts) / request_count, 1000 * statistics.median(rtts or [9])
report_verdict(
    fraction >= 0.95 and median_ms < 100,
    f"{fraction:.0%} of the routed requests were answered, in {median_ms:.0f} ms at the median; "
    f"{call_fraction:.0%} of the call arrived",
)
