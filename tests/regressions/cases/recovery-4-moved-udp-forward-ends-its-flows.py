"""A reload of a shop resets no flow.

Trigger: a client subscribes through a shop's UDP [[forward]] on a voice port, and the server then
sends it 50 datagrams a second. A reload changes `listen` from 10.128.0.1 to 0.0.0.0, which
includes the old address.
Expected: the server's later datagrams are delivered.
Failure: `upgrade` succeeds, and all of them are refused.
CONTROL=1 reloads without the change.
"""

import atexit
import contextlib
import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, kill_children, report_verdict
from harness.cluster import run_operator_command
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import IP_RECVERR, open_socket, read_numbers, start_thread

PORT, DATAGRAM_COUNT = 15001, 250
FORWARD = f"""
[[forward]]
transport = "udp"
listen = "10.128.0.1:{PORT}"
destination = "{SERVER_ADDRESS}:{PORT}"
"""


def send_datagrams(numbers):
    for number in numbers:
        # A pending ICMP error fails one call of sendto().
        for _ in range(5):
            with contextlib.suppress(OSError):
                server.sendto(struct.pack("I", number), subscriber)
                break
        time.sleep(0.02)


build_single_shop()
atexit.register(kill_children)
with Path(RUN_DIRECTORY, "d/shop-1/config.toml").open("a") as file:
    file.write(FORWARD)
start_single_shop()
wait_until_connected()
server = open_socket("app", bind=(SERVER_ADDRESS, PORT), timeout=5)
server.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
client = open_socket("lan")
client.connect(("10.128.0.1", PORT))
client.send(b"subscribe")
subscriber = server.recvfrom(100)[1]
server.settimeout(None)
delivered, refused = set(), set()
start_thread(read_numbers, client, 0, delivered)
start_thread(read_numbers, server, socket.MSG_ERRQUEUE, refused)
send_datagrams(range(1000, 1050))
assert len(delivered) > 40, "set-up failed: the forward delivers no replies"

if not IS_CONTROL:
    edit_config("shop-1", f"10.128.0.1:{PORT}", f"0.0.0.0:{PORT}")
exit_status, output = run_operator_command("upgrade --config shop-1/config.toml", "shop")
time.sleep(1)
numbers = set(range(DATAGRAM_COUNT))
send_datagrams(sorted(numbers))
time.sleep(3)
silent_count = len(numbers - delivered - refused)
report_verdict(
    len(numbers & delivered) > 0.9 * DATAGRAM_COUNT,
    f"`upgrade` exited {exit_status}; of {DATAGRAM_COUNT} later datagrams,"
    f" {len(numbers & delivered)} were delivered, {len(numbers & refused)} refused, and"
    f" {silent_count} discarded silently",
)
