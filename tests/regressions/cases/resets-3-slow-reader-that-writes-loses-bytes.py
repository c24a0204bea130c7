"""A reset follows the bytes before it, also at a slow receiver that writes (TCP-10).

Trigger: a server sends a device 200 kB, more than its receive buffer, and resets the connection.
Every 0.1 s, the device writes 100 bytes and reads READ_LENGTH bytes.
Expected: it gets all bytes.
Failure: the reset comes first. Its host reopens its window so rarely that the gateway takes
it for one that reads nothing.
CONTROL=1 leaves out the writes.
"""

import contextlib
import socket
import struct
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

ADDRESS, LENGTH, READ_LENGTH = (SERVER_ADDRESS, 25000), 200_000, get_option("READ_LENGTH", 100)

build_single_shop()
start_single_shop()
wait_until_connected()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS, timeout=10)
listener.listen()
device = open_socket("lan", socket.SOCK_STREAM, timeout=10)
device.connect(ADDRESS)
server = listener.accept()[0]
server.sendall(bytes(LENGTH))
time.sleep(1)
server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
server.close()
received_length, slow_until = 0, time.monotonic() + 30
with contextlib.suppress(ConnectionError):
    while time.monotonic() < slow_until:
        if not IS_CONTROL:
            device.send(bytes(100))
        received_length += len(device.recv(READ_LENGTH))
        time.sleep(0.1)
with contextlib.suppress(ConnectionError):
    while data := device.recv(LENGTH):
        received_length += len(data)
report_verdict(received_length == LENGTH, f"the device got {received_length} of {LENGTH} bytes")
