"""Bytes written before `close()` are delivered across an outage of up to 15 minutes.

Trigger: the shop's uplink is down. A client writes 400,000 bytes and calls `close()`; both
calls succeed at once. The uplink returns after 7 minutes. To take 30 s instead, the client's
host gets `tcp_rto_max_ms = 2000` (Linux 6.15 and later), unless REAL_TIME=1 is set.
Expected: the server gets all bytes and the end of stream.
Failure: about 200,000 bytes and a reset. The shop reads only 128 KiB ahead while it has no
path, so the rest stays in the client's orphaned socket, which Linux discards after about 5.5
minutes of a zero window.
CONTROL=1 writes 100,000 bytes, which the shop takes at once.
"""

import os
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import run_shell, set_node_cut
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

LENGTH = 100_000 if IS_CONTROL else 400_000
ADDRESS = (SERVER_ADDRESS, 25000)
IS_REAL_TIME = bool(os.environ.get("REAL_TIME"))

build_single_shop()
if not IS_REAL_TIME:
    run_shell("lan", "sysctl -qw net.ipv4.tcp_rto_max_ms=2000")
start_single_shop()
wait_until_connected()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS, timeout=5)
listener.listen(1)
client = open_socket("lan", socket.SOCK_STREAM, timeout=5)
client.connect(ADDRESS)
server = listener.accept()[0]
set_node_cut("shop", "wan0")
client.sendall(bytes(LENGTH))
client.close()
time.sleep(420 if IS_REAL_TIME else 30)
set_node_cut("shop", False)

received_bytes, end = 0, "end of stream"
server.settimeout(15)
try:
    while data := server.recv(1 << 16):
        received_bytes += len(data)
except OSError as error:
    end = type(error).__name__
report_verdict(
    received_bytes == LENGTH, f"the server got {received_bytes} of {LENGTH} bytes, then {end}"
)
