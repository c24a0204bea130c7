"""In an upgrade, also backward, real-time datagrams are delivered in time or refused.

Trigger: a camera sends video datagrams (DSCP 34), 100 per second, and the shop is upgraded in
place to the latest release.
Expected: each datagram arrives, or draws an ICMP error.
Failure: the inherited rules select a socket that the successor never reads.
CONTROL=1 upgrades to the same release instead.
"""

import contextlib
import os
import shutil
import socket
import struct
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    launch_gateway,
    list_gateways,
    upgrade_gateway,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import (
    IP_RECVERR,
    is_echoed,
    open_socket,
    read_numbers,
    start_echo_server,
    start_socket_thread,
    start_thread,
)

SERVER, DATAGRAM_COUNT, VIDEO_DSCP = (SERVER_ADDRESS, 40002), 700, 34
PROGRAM = Path(RUN_DIRECTORY, "nestgate")


def send_datagrams():
    for number in range(DATAGRAM_COUNT):
        for _ in range(100):  # A pending ICMP error fails one call.
            with contextlib.suppress(OSError):
                camera.sendto(struct.pack("I", number) + bytes(900), SERVER)
                break
        time.sleep(0.01)


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, connector_workers=1
)
shutil.copy(BINARY, PROGRAM)
for gateway in list_gateways():
    launch_gateway(gateway, binary=PROGRAM if gateway == "shop-1" else BINARY)
start_echo_server("app", ECHO_ENDPOINT)
assert wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT), 20) is not None, "set-up failed"
time.sleep(2)
camera, server = open_socket("lan-1"), open_socket("app", bind=SERVER)
camera.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
camera.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VIDEO_DSCP << 2)
delivered, refused = set(), set()
start_socket_thread(read_numbers, server, 0, delivered)
start_socket_thread(read_numbers, camera, socket.MSG_ERRQUEUE, refused)
sender = start_thread(send_datagrams)
time.sleep(1)
PROGRAM.unlink()
shutil.copy(BINARY if IS_CONTROL else os.environ["LATEST_RELEASE_BINARY"], PROGRAM)
exit_status, output = upgrade_gateway("shop-1")
assert exit_status == 0, output
sender.join()
time.sleep(3)
assert DATAGRAM_COUNT - 1 in delivered, "set-up failed: the flow did not resume"
silent_count = DATAGRAM_COUNT - len(delivered | refused)
report_verdict(
    silent_count <= 10,
    f"{silent_count} datagrams neither delivered nor refused, {len(refused)} refused",
)
