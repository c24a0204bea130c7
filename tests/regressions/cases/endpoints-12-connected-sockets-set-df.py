"""A real-time datagram leaves the far gateway with DF clear, and passes a smaller MTU (RT-9, RT-4).

Trigger: the connector has preserve_source = false. The data centre's router has an MTU of 1,300
bytes toward the server. A camera without DF sends datagrams of 1,350 bytes. The connector's path
MTU cache is flushed before each, as its expiry does every ten minutes.
Expected: the router fragments them, and all arrive.
Failure: the flow's own socket sets DF. The router drops each, and the camera gets no error.
CONTROL=1 has preserve_source = true. With FORWARD=1, the trigger is a UDP forward instead.
"""

import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict
from harness.cluster import build_topology, launch_cluster
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import (
    IP_RECVERR,
    open_socket,
    read_numbers,
    send_despite_errors,
    start_thread,
)

IP_MTU_DISCOVER, DATAGRAM_COUNT, DATAGRAM_LENGTH = 10, 10, 1350
SERVER, HAS_FORWARD = (SERVER_ADDRESS, 15000), get_option("FORWARD", 0) and not IS_CONTROL

build_topology(shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False)
run_shell("rt", "ip link set app0 mtu 1300")
run_shell("app", "ip link set eth0 mtu 1300")
if HAS_FORWARD:
    with Path(RUN_DIRECTORY, "d/shop-1/config.toml").open("a") as config:
        config.write('\n[[forward]]\ntransport = "udp"\nlisten = "10.128.0.1:15000"\n')
        config.write(f'destination = "{SERVER_ADDRESS}:15000"\n')
elif not IS_CONTROL:
    edit_config("connector-1", "preserve_source = true", "preserve_source = false")
launch_cluster()
camera, received, refused = open_socket("lan-1"), set(), set()
camera.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
camera.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, 0)
start_thread(read_numbers, open_socket("app", bind=SERVER), 0, received)
start_thread(read_numbers, camera, socket.MSG_ERRQUEUE, refused)
for number in range(DATAGRAM_COUNT):
    run_shell("connector-1", "ip route flush cache")
    destination = ("10.128.0.1", 15000) if HAS_FORWARD else SERVER
    send_despite_errors(camera, struct.pack("I", number).ljust(DATAGRAM_LENGTH), destination)
    time.sleep(0.3)
time.sleep(3)
silent_count = DATAGRAM_COUNT - len(received | refused)
report_verdict(
    silent_count == 0, f"of {DATAGRAM_COUNT}, {len(received)} arrive and {silent_count} vanish"
)
