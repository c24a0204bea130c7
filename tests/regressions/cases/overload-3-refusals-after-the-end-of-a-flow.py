"""A server that still sends to the port of an ended flow gets an error for each datagram (RT-4).

Trigger: the connector has `preserve_source = false`, so a stream has a port on its host. The shop
restarts, which ends the flow. The server then sends 2,500 datagrams a second to that port for 8 s.
CONTROL=1 sends 100 a second.
Expected: one ICMP error for each datagram.
Failure: the connector closes the port after 3 s, and its kernel sends only 1,000 errors a second.
"""

import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict, sleep_until, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    kill_gateway,
    launch_cluster,
    launch_gateway,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import (
    IP_RECVERR,
    SO_RCVBUFFORCE,
    VOICE_INTERVAL_S,
    is_echoed,
    open_socket,
    read_numbers,
    send_despite_errors,
    start_socket_thread,
    start_thread,
)

RATE, DURATION_S, SERVER = 100 if IS_CONTROL else 2500, 8, (SERVER_ADDRESS, 15001)


def send_datagram(number):
    send_despite_errors(server, struct.pack("I", number), gateway_address)


def keep_flow_active():
    while True:
        send_datagram(datagram_count)
        time.sleep(VOICE_INTERVAL_S)


build_topology(1, 1, 1, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
edit_config("connector-1", "preserve_source = true", "preserve_source = false")
# The default of most kernels. Older ones have no such setting in a namespace.
run_shell("connector-1", "sysctl -eqw net.ipv4.icmp_msgs_per_sec=1000")
launch_cluster()
server, phone = open_socket("app", bind=SERVER, timeout=5), open_socket("lan-1")
server.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
for _ in range(10):
    phone.sendto(b"call", SERVER)
    time.sleep(VOICE_INTERVAL_S)
gateway_address = server.recvfrom(99)[1]
server.settimeout(None)
refused, datagram_count = set(), RATE * DURATION_S
start_thread(read_numbers, server, socket.MSG_ERRQUEUE, refused)
start_socket_thread(keep_flow_active)
kill_gateway("shop-1")
launch_gateway("shop-1")
seconds = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT), 15)
assert seconds is not None, "set-up failed: no tunnel after the restart"

start_time = time.time()
for number in range(datagram_count):
    sleep_until(start_time + number / RATE)
    send_datagram(number)
wait_until(lambda: len(refused) > datagram_count, 5)
refused_count = len(refused - {datagram_count})
report_verdict(refused_count == datagram_count, f"{refused_count} of {datagram_count} refused")
