"""A reset follows the bytes before it, unless the receiver writes and then reads nothing for 2 s.

Trigger: a device writes a record of 100 bytes every 0.1 s, and never reads. The server has sent it
RESPONSE_LENGTH bytes, more than its receive buffer, and then resets the connection, as in a crash.
Expected: the device's write fails within seconds, so that it connects again.
Failure: its writes succeed for up to 15 minutes, and all of those records are discarded.
CONTROL=1 sends only 1,000 bytes, which fit the receive buffer.
"""

import socket
import struct
import time

from harness.case import IS_CONTROL, get_error_name, get_option, report_verdict
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

ADDRESS, WATCH_S = (SERVER_ADDRESS, 25000), get_option("WATCH_S", 30)
RESPONSE_LENGTH = 1000 if IS_CONTROL else 200_000

build_single_shop()
start_single_shop()
wait_until_connected()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS)
listener.listen()
client = open_socket("lan", socket.SOCK_STREAM, timeout=5)
client.connect(ADDRESS)
server = listener.accept()[0]
server.settimeout(5)
server.sendall(bytes(RESPONSE_LENGTH))
time.sleep(1)
server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
server.close()

reset_at, record_count, outcome = time.time(), 0, "no error"
try:
    while time.time() - reset_at < WATCH_S:
        client.sendall(bytes(100))
        record_count += 1
        time.sleep(0.1)
except OSError as error:
    outcome = get_error_name(error)
report_verdict(
    outcome in ("ECONNRESET", "EPIPE"),
    f"{outcome} {time.time() - reset_at:.1f} s after the server's reset; {record_count} writes"
    " succeeded",
)
