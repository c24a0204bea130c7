"""Each routed datagram arrives or is refused, also if its sender uses UDP_SEGMENT.

Trigger: a device sends GSO packets of ten datagrams: to another shop's host that only the connector
denies, while the uplink drops all packets for 0.5 s, and faster than the uplink's rate. CONTROL=1
sends the datagrams singly.
Expected: each datagram arrives, or draws an ICMP error that quotes it.
Failure: a lost GSO packet draws one error, which quotes its first datagram.
"""

import contextlib
import socket
import struct
import time
from pathlib import Path

from harness import cluster
from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, read_numbers, start_socket_thread

IP_RECVERR, SO_RCVBUFFORCE, UDP_SEGMENT = 11, 33, 103
SERVER, SEGMENT_COUNT, SEGMENT_SIZE = (SERVER_ADDRESS, 9001), 10, 1000
ACCESS_RULES = """
[[segment]]
name = "devices"
hosts = [10]

[[access]]
action = "allow"
from = ["devices"]
to = ["devices"]
"""


def send_packets(count, destination=SERVER):
    for _ in range(count):
        numbers = range(len(sent), len(sent) + SEGMENT_COUNT)
        datagrams = [struct.pack("I", it).ljust(SEGMENT_SIZE) for it in numbers]
        for payload in datagrams if IS_CONTROL else [b"".join(datagrams)]:
            # A pending ICMP error fails one call, which sends nothing.
            while True:
                with contextlib.suppress(OSError):
                    client.sendto(payload, destination)
                    break
        sent.update(numbers)
        time.sleep(0.005)


def count_silent_losses():
    wait_until(lambda: sent <= delivered | refused, 5)
    refused_counts.append(len(refused))
    return len(sent - delivered - refused)


cluster.build_topology(2, 1, 1, False, has_lte=False, has_delay=False, connector_workers=1)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULES)
assert cluster.run_operator_command("policy push policy.toml")[0] == 0
cluster.launch_cluster(settling_time_s=0)
client, server = open_socket("lan-1"), open_socket("app", bind=SERVER)
sent, delivered, refused, refused_counts = set(), set(), set(), []
client.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
client.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, SEGMENT_SIZE)
for udp_socket in client, server:
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
start_socket_thread(read_numbers, server, 0, delivered)
start_socket_thread(read_numbers, client, socket.MSG_ERRQUEUE, refused)
send_packets(200)
send_packets(50, ("10.128.1.11", 9001))
denial_count = count_silent_losses()
end_fault = cluster.drop_packets("iifname s1u0")
send_packets(100)
end_fault()
send_packets(100)
outage_count = count_silent_losses() - denial_count
run_shell("shop-1", "tc qdisc add dev wan0 root tbf rate 4mbit burst 16k latency 100ms")
send_packets(400)
overload_count = count_silent_losses() - outage_count - denial_count
assert len({0, *refused_counts}) == 4, "set-up failed: a phase has lost no datagram"
report_verdict(
    denial_count == outage_count == overload_count == 0,
    f"neither delivered nor refused: {denial_count} denied, {outage_count} in the outage, "
    f"{overload_count} in overload",
)
