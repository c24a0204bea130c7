"""A pool delivers a call whose first datagram was unmarked (POOL-1, POL-6, LOAD-4).

Trigger: no fault, and the default policy, in which DSCP 46 is voice. A phone sends one unmarked
datagram, such as a STUN check. The server sends marked audio on that flow, beside a second stream
to the same phone. The data centre routes the shop to its second connector.
Expected: all audio arrives, because the links are idle and lossless.
Failure: for 5 s the pool passes the first stream as bulk, and expires what the second overtakes.
CONTROL=1 marks the phone's datagram too.
"""

import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology,
    find_preferred_connector,
    get_lan_address,
    launch_cluster,
    route_to_connectors,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, read_numbers, start_thread

VOICE_TOS, DATAGRAM_COUNT, MAX_LOST_COUNT = 46 << 2, 400, 10

build_topology(shop_count=1, hub_count=2, has_etcd=False, has_lte=False, has_delay=False)
launch_cluster()
route_to_connectors([3 - find_preferred_connector(1)])
streams = []
for port, is_marked in (6000, IS_CONTROL), (6002, True):
    endpoint, received = (get_lan_address(1), port), set()
    phone = open_socket("lan-1", bind=endpoint)
    server = open_socket("app", bind=(SERVER_ADDRESS, port), timeout=5)
    phone.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VOICE_TOS if is_marked else 0)
    server.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VOICE_TOS)
    phone.sendto(bytes(20), (SERVER_ADDRESS, port))
    server.recv(20)
    start_thread(read_numbers, phone, 0, received)
    streams.append((server, endpoint, received))
time.sleep(0.3)
for number in range(DATAGRAM_COUNT):
    for server, endpoint, _ in streams:
        server.sendto(struct.pack("I", number).ljust(172), endpoint)
    time.sleep(0.02)
time.sleep(1)
lost_counts = [DATAGRAM_COUNT - len(received) for _, _, received in streams]
report_verdict(
    max(lost_counts) <= MAX_LOST_COUNT, f"lost of {DATAGRAM_COUNT} per stream: {lost_counts}"
)
