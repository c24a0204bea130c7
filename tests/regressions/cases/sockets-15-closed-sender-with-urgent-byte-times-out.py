"""Bytes written before `close()` are delivered across an outage of up to 15 minutes.

Trigger: the shop's uplink is down. A client writes 100 bytes, one urgent byte and 400 kB, and calls
`close()`; each call succeeds at once. As in streams-7, its host has `tcp_rto_max_ms = 2000` (Linux
6.15 and later), so that 30 s stand for over 5.5 minutes.
Expected: the server gets all bytes and the end of stream.
Failure: about 96 kB and a reset. The shop reads nothing from the urgent byte on until the connector
has confirmed its position, so the client's host discards the closed socket.
CONTROL=1 writes that byte as ordinary data.
"""

import os
import socket
import time

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.nodes import run_shell, set_node_cut
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

ENDPOINT, URGENT_OFFSET, SO_SNDBUFFORCE = (SERVER_ADDRESS, 25000), 100, 32

build_single_shop()
run_shell("lan", "sysctl -qw net.ipv4.tcp_rto_max_ms=2000")
start_single_shop()
wait_until_connected()
listener = open_socket("app", socket.SOCK_STREAM, ENDPOINT, timeout=5)
listener.setsockopt(socket.SOL_SOCKET, socket.SO_OOBINLINE, 1)
listener.listen()
client = open_socket("lan", socket.SOCK_STREAM, timeout=5)
client.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 1 << 20)
client.connect(ENDPOINT)
server, payload = listener.accept()[0], os.urandom(400_000)

set_node_cut("shop", "wan0")
client.sendall(payload[:URGENT_OFFSET])
client.send(payload[URGENT_OFFSET : URGENT_OFFSET + 1], 0 if IS_CONTROL else socket.MSG_OOB)
client.sendall(payload[URGENT_OFFSET + 1 :])
client.close()
time.sleep(30)
set_node_cut("shop", False)

received, end = bytearray(), "end of stream"
server.settimeout(15)
try:
    while data := server.recv(1 << 16):
        received += data
except OSError as error:
    end = get_error_name(error)
report_verdict(
    (received, end) == (payload, "end of stream"),
    f"{len(received)} of {len(payload)} bytes, then {end}",
)
