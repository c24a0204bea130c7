"""Bytes written before `close()` are delivered across an outage of up to 15 minutes.

Trigger: the shop's uplink is down. Clients and servers write 400 kB to 10 MB and call `close()`;
both calls succeed at once. The uplink returns after almost 15 minutes. To take 30 s instead, their
hosts get `tcp_rto_max_ms = 2000` (Linux 6.15 and later), unless REAL_TIME=1 is set.
Expected: each receiver gets all bytes and the end of stream.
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
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

LENGTHS = [100_000] if IS_CONTROL else [400_000, 1_000_000, 4_000_000, 10_000_000]
SO_SNDBUFFORCE = 32
IS_REAL_TIME = bool(os.environ.get("REAL_TIME"))


def open_connection(sender_node, receiver_node, address, length):
    """Returns (sender, receiver, payload). The sender's buffer takes the whole payload."""
    with open_socket(receiver_node, socket.SOCK_STREAM, address, timeout=5) as listener:
        listener.listen(1)
        sender = open_socket(sender_node, socket.SOCK_STREAM, timeout=5)
        if length > 400_000:
            sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, length)
        sender.connect(address)
        return sender, listener.accept()[0], os.urandom(length)


def describe_loss(receiver, payload):
    """Returns None if `receiver` gets `payload` and the end of stream."""
    received, end = bytearray(), "end of stream"
    receiver.settimeout(15)
    try:
        while data := receiver.recv(1 << 16):
            received += data
    except OSError as error:
        end = type(error).__name__
    if (received, end) == (payload, "end of stream"):
        return None
    return f"{len(received)} of {len(payload)} bytes, then {end}"


build_single_shop()
if not IS_REAL_TIME:
    for node in "lan", "app":
        run_shell(node, "sysctl -qw net.ipv4.tcp_rto_max_ms=2000")
start_single_shop()
wait_until_connected()
connections = [
    open_connection(sender_node, receiver_node, (address, 25000 + index), length)
    for sender_node, receiver_node, address in (
        ("lan", "app", SERVER_ADDRESS),
        ("app", "lan", LAN_ADDRESS),
    )
    for index, length in enumerate(LENGTHS)
]
set_node_cut("shop", "wan0")
for sender, _, payload in connections:
    sender.sendall(payload)
    sender.close()
time.sleep(880 if IS_REAL_TIME else 30)
set_node_cut("shop", False)
losses = [loss for _, *arguments in connections if (loss := describe_loss(*arguments))]
report_verdict(
    not losses, f"{len(losses)} of {len(connections)} transfers are incomplete: {losses}"
)
