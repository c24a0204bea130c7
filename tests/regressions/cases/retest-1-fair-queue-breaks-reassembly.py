"""A burst of fragmented routed datagrams is delivered or refused (RT-4, RT-9, RT-10).

Trigger: default settings, and no fault or loss. Twice a second, a server sends a message of 4,000
bytes to each of 40 ports in a shop, whose uplink is 13% loaded.
Expected: each message arrives, as through routers, or draws an ICMP error.
Failure: the fair queue puts over 64 other fragments between those of one datagram. The shop's
kernel then discards it (net.ipv4.ipfrag_max_dist), after the session has confirmed all fragments.
CONTROL=1 has the same bursts, with all 40 messages in 4 flows.
"""

import socket
import struct
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster
from harness.sockets import IP_RECVERR, SO_RCVBUFFORCE, open_socket, send_despite_errors

IP_MTU_DISCOVER = 10
BURST_COUNT, BURST_SIZE, MESSAGE_LENGTH = 20, 40, 4000
FLOW_COUNT = 4 if IS_CONTROL else get_option("FLOW_COUNT", 40)


def collect_numbers(udp_socket, flags):
    numbers = set()
    while True:
        try:
            payload = udp_socket.recv(64, flags | socket.MSG_DONTWAIT)
        except BlockingIOError:
            return numbers
        numbers.add(struct.unpack_from("I", payload)[0])


build_topology(shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False)
launch_cluster()
addresses = [(get_lan_address(1), 5060 + index) for index in range(FLOW_COUNT)]
phones = [open_socket("lan-1", bind=address) for address in addresses]
server = open_socket("app")
server.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
server.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, 0)
for udp_socket in server, *phones:
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
message_count = BURST_COUNT * BURST_SIZE
for number in range(message_count):
    message = struct.pack("I", number).ljust(MESSAGE_LENGTH)
    send_despite_errors(server, message, addresses[number % FLOW_COUNT])
    if (number + 1) % BURST_SIZE == 0:
        time.sleep(0.5)
time.sleep(4)
received = set().union(*(collect_numbers(phone, 0) for phone in phones))
refused = collect_numbers(server, socket.MSG_ERRQUEUE)
assert len(received) > message_count / 2, "set-up failed: no messages"
silent_count = message_count - len(received | refused)
report_verdict(
    silent_count == 0,
    f"{message_count - len(received)} of {message_count} messages lost, {silent_count} silently",
)
