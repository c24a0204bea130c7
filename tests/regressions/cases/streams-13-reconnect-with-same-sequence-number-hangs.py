"""`connect()` succeeds when the server's host accepts, as through a router.

Trigger: a device whose TCP stack uses a fixed source port and a fixed initial sequence number,
as small embedded stacks do after each reset, makes a payment, and connects again 1 s later.
TCP_REPAIR gives a Linux socket that sequence number.
Expected: the second payment is answered.
Failure: the shop ignores the SYN and every retransmission of it, and each one prolongs that, so
`connect()` times out.
CONTROL=1 gives the second connection another sequence number.
"""

import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.single_shop import (
    LAN_ADDRESS,
    PAYMENT_ENDPOINT,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

TCP_REPAIR, TCP_REPAIR_QUEUE, TCP_QUEUE_SEQ, TCP_SEND_QUEUE = 19, 20, 21, 2
SEQUENCE_NUMBER = 6510


def make_payment(sequence_number):
    with open_socket("lan", socket.SOCK_STREAM, timeout=30) as connection:
        for option, value in (
            (TCP_REPAIR, 1),
            (TCP_REPAIR_QUEUE, TCP_SEND_QUEUE),
            (TCP_QUEUE_SEQ, sequence_number),
            (TCP_REPAIR, 0),
        ):
            connection.setsockopt(socket.IPPROTO_TCP, option, value)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.bind((LAN_ADDRESS, 4000))
        try:
            connection.connect(PAYMENT_ENDPOINT)
            connection.send(b"x")
            return "answered" if connection.recv(1) == b"x" else "end of stream"
        except OSError as error:
            return type(error).__name__


build_single_shop()
start_single_shop()
wait_until_connected()
assert make_payment(SEQUENCE_NUMBER) == "answered", "set-up failed: the first payment had no answer"
time.sleep(1)
started_at = time.monotonic()
outcome = make_payment(SEQUENCE_NUMBER + IS_CONTROL)
report_verdict(
    outcome == "answered", f"second payment: {outcome} after {time.monotonic() - started_at:.1f} s"
)
