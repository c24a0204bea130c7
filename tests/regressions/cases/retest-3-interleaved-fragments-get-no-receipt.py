"""A routed datagram whose later fragment is lost draws an ICMP error, also in a burst (RT-4).

Trigger: the uplink loses 1.5% of its packets. Five times a second, a server sends a message of
4,000 bytes to each of 28 ports in a shop. The session's fair queue interleaves their fragments.
Expected: each message arrives, or draws an ICMP error.
Failure: the session remembers 16 first fragments, so the others' later fragments get no receipt.
CONTROL=1 has the same loss and the same bursts, with all 28 messages in 4 flows.
"""

import socket
import struct
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import build_topology, drop_packets, get_lan_address, launch_cluster
from harness.nodes import run_shell
from harness.sockets import IP_RECVERR, SO_RCVBUFFORCE, open_socket, send_despite_errors

IP_MTU_DISCOVER = 10
BURST_COUNT, BURST_SIZE, MESSAGE_LENGTH = 100, 28, 4000
FLOW_COUNT = 4 if IS_CONTROL else get_option("FLOW_COUNT", 28)


def collect_numbers(udp_socket, flags):
    numbers = set()
    while True:
        try:
            payload = udp_socket.recv(64, flags | socket.MSG_DONTWAIT)
        except BlockingIOError:
            return numbers
        numbers.add(struct.unpack_from("I", payload)[0])


build_topology(shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False)
for number in 1, 2:
    # A veth pair would carry a whole GSO batch as one packet.
    run_shell(f"hub-{number}", "ip link set eth0 gso_max_segs 1")
launch_cluster()
addresses = [(get_lan_address(1), 5060 + index) for index in range(FLOW_COUNT)]
phones = [open_socket("lan-1", bind=address) for address in addresses]
server = open_socket("app")
server.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
server.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, 0)
for udp_socket in server, *phones:
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
drop_packets("ip daddr 172.22.0.0/16 numgen random mod 1000 lt 15")
message_count = BURST_COUNT * BURST_SIZE
for number in range(message_count):
    message = struct.pack("I", number).ljust(MESSAGE_LENGTH)
    send_despite_errors(server, message, addresses[number % FLOW_COUNT])
    if (number + 1) % BURST_SIZE == 0:
        time.sleep(0.2)
time.sleep(4)
received = set().union(*(collect_numbers(phone, 0) for phone in phones))
refused = collect_numbers(server, socket.MSG_ERRQUEUE)
assert len(received) > message_count / 2, "set-up failed: no messages"
silent_count = message_count - len(received | refused)
report_verdict(
    silent_count == 0,
    f"{message_count - len(received)} of {message_count} messages lost, {silent_count} silently",
)
