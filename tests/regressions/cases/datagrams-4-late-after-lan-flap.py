"""A real-time datagram older than 150 ms is dropped rather than delivered.

Trigger: during a call toward the shop, the shop's LAN link loses its carrier for 0.7 s, five
times, as when a cable is plugged in again. The loss of the carrier flushes the kernel's ARP
entry of the phone.
Expected: every datagram that arrives is at most 150 ms old.
Failure: datagrams about 1,000 ms old. For up to 500 ms the shop trusts its cached neighbor
state and writes datagrams, which the kernel queues until its next ARP request is answered.
CONTROL=1 leaves the link up.
"""

import socket
import struct
import threading
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

PHONE, FLAP_COUNT, SO_TIMESTAMPNS = (LAN_ADDRESS, 16000), 5, 35
# Far above 150 ms, so that a pause of the test's own sender cannot fail the test.
MAX_AGE = 0.4


def send_call(sender, is_stopped):
    while not is_stopped.wait(0.02):
        sender.sendto(struct.pack("d", time.time()) + bytes(164), PHONE)


def record_ages(phone, ages):
    """The age runs from before the sender's call to the receiving kernel's timestamp."""
    while True:
        payload, control_messages, _, _ = phone.recvmsg(200, 64)
        seconds, nanoseconds = struct.unpack("qq", control_messages[0][2])
        ages.append(seconds + nanoseconds / 1e9 - struct.unpack_from("d", payload)[0])


build_single_shop()
start_single_shop()
wait_until_connected()
phone, ages, is_stopped = open_socket("lan", bind=PHONE), [], threading.Event()
phone.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
start_socket_thread(record_ages, phone, ages)
start_socket_thread(send_call, open_socket("app", bind=(SERVER_ADDRESS, 15000)), is_stopped)
for index in range(FLAP_COUNT):
    time.sleep(2.5 + 0.1 * index)
    if not IS_CONTROL:
        run_shell(
            "lan",
            "ip link set eth0 down; sleep 0.7; ip link set eth0 up; ip route add default via"
            " 10.128.0.1",
        )
time.sleep(3)
is_stopped.set()
assert len(ages) > 200, "set-up failed: the call did not arrive"
late_count = sum(age > MAX_AGE for age in ages)
report_verdict(
    late_count == 0,
    f"{late_count} of {len(ages)} datagrams older than {MAX_AGE * 1000:.0f} ms, the oldest"
    f" {max(ages) * 1000:.0f} ms",
)
