"""In overload, a real-time flow below its share loses nothing (RT-7, LOAD-1, LOAD-5).

Trigger: two shops upload video over TCP, and fill a leg of 12 Mbit/s. A third shop sends real-time
video at 200 kbit/s, under even the least video limit of 256 kbit/s.
CONTROL=1 makes the uploads bulk.
Expected: the small flow loses nothing. The limit here is 0.4%, which allows for a busy host.
Failure: the hub drops video packets whatever their sender's rate, so the small flow loses 1 to 4%.
"""

import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict, sleep_until
from harness.cluster import build_topology_with_uplinks, launch_cluster
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, read_numbers, start_socket_thread, start_thread

UPLOAD_ENDPOINT = (SERVER_ADDRESS, 9100 if IS_CONTROL else 554)
VIDEO_ENDPOINT = (SERVER_ADDRESS, 30400)
DSCP_AF41, DATAGRAM_COUNT, INTERVAL_S, MAX_LOST_FRACTION = 34, 2000, 0.02, 0.004


def write_forever(connection):
    while True:
        connection.sendall(bytes(1 << 16))


def read_forever(connection):
    while connection.recv(1 << 18):
        pass


build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]] * 3,
    hub_count=1,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
# The shaper then gets single packets, as from a wire.
run_shell("hub-1", "ip link set eth0 gso_max_segs 1")
run_shell("net", "tc qdisc add dev dc1 root tbf rate 12mbit burst 5k latency 300ms")
launch_cluster()
listener = open_socket("app", socket.SOCK_STREAM, UPLOAD_ENDPOINT, timeout=10)
listener.listen()
for shop in 1, 2:
    camera = open_socket(f"lan-{shop}", socket.SOCK_STREAM)
    camera.connect(UPLOAD_ENDPOINT)
    start_socket_thread(read_forever, listener.accept()[0])
    start_socket_thread(write_forever, camera)
time.sleep(10)

received_numbers = set()
start_thread(read_numbers, open_socket("app", bind=VIDEO_ENDPOINT), 0, received_numbers)
sender, start_time = open_socket("lan-3"), time.time()
sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, DSCP_AF41 << 2)
for number in range(DATAGRAM_COUNT):
    sleep_until(start_time + number * INTERVAL_S)
    sender.sendto(struct.pack("I", number).ljust(500), VIDEO_ENDPOINT)
time.sleep(1)
lost_count = DATAGRAM_COUNT - len(received_numbers)
report_verdict(
    lost_count <= MAX_LOST_FRACTION * DATAGRAM_COUNT,
    f"the small video flow lost {lost_count} of {DATAGRAM_COUNT} datagrams",
)
