"""A metered uplink carries a class while no other permitted uplink works for it.

Trigger: a shop has fiber (RTT 20 ms), metered LTE (60 ms) and satellite (600 ms, not metered).
The fiber fails while a camera sends 50 small real-time video datagrams a second (DSCP 34).
Expected: the video continues on LTE, as docs/uplinks.md says, in both directions.
Failure: video is assigned to LTE but never sent there, and every datagram expires.
CONTROL=1 leaves the satellite out.
"""

import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology_with_uplinks, launch_cluster_on_slow_links
from harness.nodes import run_shell
from harness.single_shop import LAN_ADDRESS, SERVER_ADDRESS
from harness.sockets import open_socket, read_numbers, start_thread

UPLINKS = [("fiber", 20, 20, False), ("lte", 60, 10, True), ("satellite", 600, 20, False)]
ENDS = [("lan-1", (LAN_ADDRESS, 26000)), ("app", (SERVER_ADDRESS, 26001))]
DATAGRAM_COUNT, MIN_DELIVERED_COUNT, VIDEO_DSCP = 250, 200, 34


def count_delivered_datagrams():
    """Returns the numbers that the server and the camera receive of DATAGRAM_COUNT each."""
    for numbers in received:
        numbers.clear()
    for number in range(DATAGRAM_COUNT):
        for sender, (_, address) in zip(sockets, ENDS[::-1], strict=True):
            sender.sendto(struct.pack("I", number) + bytes(500), address)
        time.sleep(0.02)
    time.sleep(0.3)
    return [len(numbers) for numbers in received[::-1]]


build_topology_with_uplinks(
    [UPLINKS[: 2 if IS_CONTROL else 3]], hub_count=2, connector_count=1, has_etcd=False
)
launch_cluster_on_slow_links()
sockets, received = [open_socket(node, bind=address) for node, address in ENDS], [set(), set()]
for end, numbers in zip(sockets, received, strict=True):
    end.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VIDEO_DSCP << 2)
    start_thread(read_numbers, end, 0, numbers)
assert min(count_delivered_datagrams()) >= MIN_DELIVERED_COUNT, "set-up failed: no video on fiber"
run_shell("shop-1", "ip link set wan0 down")
count_delivered_datagrams()  # The failover may take these 5 s.
counts = count_delivered_datagrams()
report_verdict(
    min(counts) >= MIN_DELIVERED_COUNT,
    f"delivered up and down: {counts} of {DATAGRAM_COUNT}, from 5 s after the fiber failed",
)
