"""A gateway that is too slow for its datagrams refuses the excess, and then recovers (B3).

Trigger: a camera sends 800 real-time datagrams a second for 12 s, through a LAN bridge. For 1 ms
in every 0.5 s the shop runs, and otherwise it is stopped. CONTROL=1 never stops it.
Expected: each datagram is delivered or refused, and the camera's later datagrams are delivered.
Failure: those that did not fit into the gateway's socket buffer draw no error.
"""

import signal
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict, sleep_until, wait_until
from harness.cluster import build_topology, launch_cluster, signal_gateway
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import (
    IP_RECVERR,
    SO_RCVBUFFORCE,
    open_socket,
    read_numbers,
    send_despite_errors,
    start_thread,
)

DURATION_S, RATE, LENGTH, STOP_S = 12, 800, 1200, 0.5
SERVER = (SERVER_ADDRESS, 15001)


def throttle_shop():
    while time.time() < start_time + DURATION_S and not IS_CONTROL:
        signal_gateway("shop-1", signal.SIGSTOP)
        time.sleep(STOP_S)
        signal_gateway("shop-1", signal.SIGCONT)
        time.sleep(0.001)


def is_delivered():
    send_despite_errors(camera, struct.pack("I", datagram_count), SERVER)
    return datagram_count in delivered


build_topology(1, 1, 1, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
run_shell(
    "shop-1",
    "ip addr flush dev lan0; ip link set lan0 down; ip link set lan0 name port0; "
    "ip link add lan0 type bridge; ip link set port0 master lan0 up; "
    "ip addr add 10.128.0.1/24 dev lan0; ip link set lan0 up",
)
launch_cluster()
server, camera = open_socket("app", bind=SERVER), open_socket("lan-1")
camera.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
for udp_socket in server, camera:
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
delivered, refused = set(), set()
start_thread(read_numbers, server, 0, delivered)
start_thread(read_numbers, camera, socket.MSG_ERRQUEUE, refused)
start_time, datagram_count = time.time(), DURATION_S * RATE
throttler = start_thread(throttle_shop)
for number in range(datagram_count):
    sleep_until(start_time + number / RATE)
    send_despite_errors(camera, struct.pack("I", number).ljust(LENGTH), SERVER)
throttler.join()
wait_until(lambda: len(delivered | refused) == datagram_count, 10)
silent_count = datagram_count - len(delivered | refused)
has_recovered = wait_until(is_delivered, 10) is not None
report_verdict(
    silent_count == 0 and has_recovered,
    f"of {datagram_count} datagrams, {len(refused)} were refused and {silent_count} discarded"
    f" silently; later ones were {'' if has_recovered else 'not '}delivered",
)
