"""Routed UDP is refused if the far gateway has not confirmed it (docs/promises.md, section 3).

Trigger: a phone sends SIP datagrams (routed), 50 per second. The only connector is killed, and
starts again after 2 s. The sending gateway keeps running.
Expected: each datagram arrives, or draws an ICMP error.
Failure: those of the 0.8 s after the crash vanish. The shop removes the session when it learns
of the exit, and with it the unconfirmed, queued and held packets.
CONTROL=1 pauses the connector for 2 s instead.
"""

import contextlib
import signal
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology,
    get_lan_address,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    signal_gateway,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import IP_RECVERR, open_socket, read_numbers, start_socket_thread, start_thread

SERVER, DATAGRAM_COUNT = (SERVER_ADDRESS, 5060), 400


def send_datagrams():
    for number in range(DATAGRAM_COUNT):
        for _ in range(100):  # A pending ICMP error fails one call.
            with contextlib.suppress(OSError):
                phone.sendto(struct.pack("I", number) + bytes(100), SERVER)
                break
        time.sleep(0.02)


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, connector_workers=1
)
launch_cluster()
phone = open_socket("lan-1", bind=(get_lan_address(1), 5060))
server, delivered, refused = open_socket("app", bind=SERVER), set(), set()
phone.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
start_socket_thread(read_numbers, server, 0, delivered)
start_socket_thread(read_numbers, phone, socket.MSG_ERRQUEUE, refused)
sender = start_thread(send_datagrams)
time.sleep(2)
if IS_CONTROL:
    signal_gateway("connector-1", signal.SIGSTOP)
    time.sleep(2)
    signal_gateway("connector-1", signal.SIGCONT)
else:
    kill_gateway("connector-1")
    time.sleep(2)
    launch_gateway("connector-1")
sender.join()
time.sleep(4)
assert DATAGRAM_COUNT - 1 in delivered, "set-up failed: the flow did not resume"
silent_count = DATAGRAM_COUNT - len(delivered | refused)
report_verdict(
    silent_count == 0,
    f"{silent_count} datagrams neither delivered nor refused, {len(refused)} refused",
)
