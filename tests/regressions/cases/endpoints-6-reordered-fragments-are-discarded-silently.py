"""A routed datagram is delivered or refused, also if its fragments pass each other (RT-4, RT-9).

Trigger: the uplink loses nothing, and delays 5% of its packets by a further 3 ms. A phone and a
server send each other SIP messages of 1,800 bytes, which take two routed packets each.
Expected: each arrives, as through routers, or draws an ICMP error.
Failure: the far gateway confirms a second fragment that arrives first, and then drops it.
CONTROL=1 delays no packet further.
"""

import contextlib
import fcntl
import heapq
import os
import random
import select
import socket
import struct
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster
from harness.nodes import enter_namespace, fork_in_node, run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import (
    IP_RECVERR,
    open_socket,
    read_numbers,
    send_despite_errors,
    start_thread,
)

TUNSETIFF, IFF_TUN_WITHOUT_HEADER, IP_MTU_DISCOVER = 0x400454CA, 0x1001, 10
DELAY_S, FURTHER_DELAY_S, REORDERED_SHARE = 0.01, 0.003, 0 if IS_CONTROL else 0.05
MESSAGE_COUNT, MESSAGE_LENGTH = 500, get_option("MESSAGE_LENGTH", 1800)
ENDPOINTS = {"lan-1": (get_lan_address(1), 5060), "app": (SERVER_ADDRESS, 5060)}


def create_tun_device(node, name, address):
    with enter_namespace(node):
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH22x", name, IFF_TUN_WITHOUT_HEADER))
    run_shell(node, f"ip addr add {address}/24 dev {name.decode()}; ip link set {name.decode()} up")
    return descriptor


def relay_packets(devices):
    queue = []
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        for source in select.select(devices, [], [], timeout_s)[0]:
            delay_s = DELAY_S + FURTHER_DELAY_S * (random.random() < REORDERED_SHARE)
            destination = devices[devices[0] == source]
            heapq.heappush(queue, (time.monotonic() + delay_s, destination, os.read(source, 2000)))
        while queue and queue[0][0] <= time.monotonic():
            with contextlib.suppress(OSError):
                os.write(*heapq.heappop(queue)[1:])


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
run_shell("shop-1", "ip link del wan0")
ends = ("shop-1", b"wan0", "172.22.1.2"), ("net", b"s1u0", "172.22.1.254")
fork_in_node("net", relay_packets, [create_tun_device(*end) for end in ends])
run_shell("shop-1", "ip route add default via 172.22.1.254 dev wan0")
launch_cluster()
sockets, received, refused = {}, {}, {}
for node, endpoint in ENDPOINTS.items():
    sockets[node], received[node], refused[node] = open_socket(node, bind=endpoint), set(), set()
    sockets[node].setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
    sockets[node].setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, 0)
    start_thread(read_numbers, sockets[node], 0, received[node])
    start_thread(read_numbers, sockets[node], socket.MSG_ERRQUEUE, refused[node])
directions = [("lan-1", "app"), ("app", "lan-1")]
for number in range(MESSAGE_COUNT):
    for sender, receiver in directions:
        message = struct.pack("I", number).ljust(MESSAGE_LENGTH)
        send_despite_errors(sockets[sender], message, ENDPOINTS[receiver])
    time.sleep(0.02)
time.sleep(4)
assert min(map(len, received.values())) > MESSAGE_COUNT / 2, "set-up failed: no messages"
silent_counts = {
    sender: MESSAGE_COUNT - len(received[receiver] | refused[sender])
    for sender, receiver in directions
}
report_verdict(
    not any(silent_counts.values()),
    f"of {MESSAGE_COUNT} messages each, discarded silently by sender: {silent_counts}",
)
