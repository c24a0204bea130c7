"""Freed memory returns to the kernel within 10 s (LOAD-8).

Trigger: beside short downloads, a device twice sends one datagram to each of 10,000 ports. After
each flood its shop restarts, which ends the flows. CONTROL=1 sends to 100 ports.
Expected: 25 s later the connector has at most 2.5 MB more than before. Its table of routed flows
takes 1.6 MB of that for 5 minutes.
Failure: it has more, in the allocator's pages that a few live blocks keep resident.
"""

import contextlib
import random
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology,
    get_memory_mb,
    kill_gateway,
    launch_cluster,
    launch_gateway,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_socket_thread, start_thread

SERVER, PORT_COUNT, VIDEO_DSCP = (SERVER_ADDRESS, 25000), 50 if IS_CONTROL else 5000, 34


def send_file(connection):
    with connection:
        connection.sendall(bytes(random.choice([100, 1000, 20_000, 300_000])))


def accept_downloads():
    while True:
        start_socket_thread(send_file, listener.accept()[0])


def repeat_downloads():
    while True:
        with contextlib.suppress(OSError), open_socket("lan-1", socket.SOCK_STREAM) as client:
            client.connect(SERVER)
            while client.recv(1 << 16):
                pass
        time.sleep(0.1)


def send_flood():
    camera, device = open_socket("lan-1"), open_socket("lan-1")
    camera.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VIDEO_DSCP << 2)
    for index in range(PORT_COUNT):
        camera.sendto(bytes(1000), (SERVER_ADDRESS, 20000 + index))
        device.sendto(bytes(1000), (SERVER_ADDRESS, 25001 + index))
        if index % 20 == 0:
            time.sleep(0.01)


build_topology(1, 2, 1, has_etcd=False, fiber_mbit=4, connector_workers=1)
launch_cluster()
listener = open_socket("app", socket.SOCK_STREAM, SERVER)
listener.listen()
start_socket_thread(accept_downloads)
for _ in range(4):
    start_thread(repeat_downloads)
time.sleep(10)
initial_mb = get_memory_mb("connector-1")
for _ in range(2):
    send_flood()
    time.sleep(5)
    kill_gateway("shop-1")
    launch_gateway("shop-1")
    time.sleep(10)
time.sleep(15)
final_mb = get_memory_mb("connector-1")
report_verdict(
    final_mb <= initial_mb + 2.5, f"the connector had {initial_mb:.1f} MB, and then {final_mb:.1f}"
)
