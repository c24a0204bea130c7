"""An urgent byte (`MSG_OOB`) keeps its position and its mark.

Triggers: (a) a server sends an urgent byte directly after `accept()`; (b) a client sends
ordinary bytes and, up to 100 microseconds later, an urgent byte, once every 40 ms. The
receivers do not set SO_OOBINLINE.
Expected: each urgent byte is read with MSG_OOB, and is absent from the ordinary stream.
Failure: most urgent bytes of (a) and many of (b) arrive as ordinary data, so the receiver's
stream has additional bytes.
CONTROL=1 waits 50 ms before each urgent byte.
"""

import fcntl
import random
import select
import socket
import threading
import time

from harness.case import IS_CONTROL, report_verdict
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

DELAY = 0.05 if IS_CONTROL else 0
SIOCATMARK = 0x8905
message_ends = threading.Semaphore(0)
ADDRESS, CONNECTION_COUNT, MESSAGE_COUNT = (SERVER_ADDRESS, 25000), 20, 200


def count_unmarked_bytes(connection, message_count):
    """Reads to the end of stream, and counts the urgent bytes that were not at their marks."""
    marks = set()
    ordinary_bytes = b""
    while True:
        has_urgent_data = select.select([connection], [], [connection], 5)[2]
        if has_urgent_data and any(fcntl.ioctl(connection, SIOCATMARK, bytes(4))):
            marks.add((len(ordinary_bytes), connection.recv(1, socket.MSG_OOB)))
        elif data := connection.recv(65536):
            ordinary_bytes += data
            if b"z" in data:
                message_ends.release()
        else:
            expected_marks = {(4 * index + 3, b"!") for index in range(message_count)}
            return max(ordinary_bytes.count(b"!"), len(expected_marks - marks))


def send_messages(connection, count, max_gap):
    """An urgent byte replaces an unread one, so each waits until the previous has arrived."""
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    for _ in range(count):
        connection.send(b"abc")
        urgent_at = time.perf_counter() + DELAY + random.uniform(0, max_gap)
        while time.perf_counter() < urgent_at:
            pass
        connection.send(b"!", socket.MSG_OOB)
        time.sleep(0.02)
        connection.send(b"z")
        time.sleep(0.02)
        assert message_ends.acquire(timeout=5)
    connection.close()


def connect_client():
    client = open_socket("lan", socket.SOCK_STREAM)
    client.connect(ADDRESS)
    return client


build_single_shop()
start_single_shop()
wait_until_connected()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS)
listener.listen(1)

lost_at_accept = 0
for _ in range(CONNECTION_COUNT):
    start_socket_thread(lambda: send_messages(listener.accept()[0], 1, 0))
    with connect_client() as client:
        lost_at_accept += count_unmarked_bytes(client, 1)

client = connect_client()
server = listener.accept()[0]
time.sleep(0.5)
start_socket_thread(send_messages, client, MESSAGE_COUNT, 100e-6)
lost_later = count_unmarked_bytes(server, MESSAGE_COUNT)
report_verdict(
    lost_at_accept + lost_later == 0,
    f"urgent bytes that were not at their marks: {lost_at_accept} of {CONNECTION_COUNT} after"
    f" accept(), {lost_later} of {MESSAGE_COUNT} on an open connection",
)
