"""A pool keeps the order of a routed UDP flow on idle, lossless links (TCP-6, POOL-1).

Trigger: no fault. A server sends 100 bursts a second of three datagrams in one bulk flow. The last
of each burst needs fragments. The data centre routes the shop to its second connector.
Expected: the datagrams arrive in order, as through plain routers.
Failure: the pool passes fragments as voice and the others as bulk, so fragments overtake them.
CONTROL=1 routes the shop to its preferred connector.
"""

import socket
import struct
import time
from itertools import pairwise

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology,
    find_preferred_connector,
    get_lan_address,
    launch_cluster,
    route_to_connectors,
)
from harness.sockets import SO_RCVBUFFORCE, open_socket, start_thread

IP_MTU_DISCOVER, IP_PMTUDISC_DONT = 10, 0
ENDPOINT, SIZES = (get_lan_address(1), 6000), (200, 1200, 3000)
DATAGRAM_COUNT, MAX_REORDERED_COUNT, NUMBERS = 3000, 10, []


def record_numbers():
    while True:
        NUMBERS.append(struct.unpack_from("I", receiver.recv(9000))[0])


build_topology(shop_count=1, hub_count=2, has_etcd=False, has_lte=False, has_delay=False)
launch_cluster()
preferred = find_preferred_connector(1)
route_to_connectors([preferred if IS_CONTROL else 3 - preferred])
receiver, sender = open_socket("lan-1", bind=ENDPOINT), open_socket("app")
receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 16 << 20)
sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DONT)
start_thread(record_numbers)
for first_number in range(0, DATAGRAM_COUNT, len(SIZES)):
    for number, size in enumerate(SIZES, first_number):
        sender.sendto(struct.pack("I", number).ljust(size), ENDPOINT)
    time.sleep(0.01)
time.sleep(1)
assert len(NUMBERS) > DATAGRAM_COUNT * 0.9, f"set-up failed: {len(NUMBERS)} datagrams arrived"
reordered_count = sum(earlier > later for earlier, later in pairwise(NUMBERS))
report_verdict(
    reordered_count <= MAX_REORDERED_COUNT,
    f"{reordered_count} of {len(NUMBERS)} datagrams arrived after a later one",
)
