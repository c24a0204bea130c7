"""A blocked sender sees a zero window, and its gateway drops none of its segments.

Trigger: twelve clients write until their flows are blocked, because the server reads nothing.
Each begins with large writes, so that the kernel expects little overhead and offers a large window,
and continues with writes of 30 to 3,000 bytes. Twelve more do so while the shop is paused.
Expected: every window closes, the shop's kernel drops nothing, and no socket of the running shop
holds over 1 MiB.
Failure: the shop's sockets drop segments within their windows, or the windows never close.
CONTROL=1 continues with writes of 20,000 bytes.
"""

import contextlib
import re
import signal
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

ADDRESS, TIMEOUT_SECONDS = (SERVER_ADDRESS, 25000), 20
WRITE_SIZES = (
    [20_000] * 12 if IS_CONTROL else [30, 50, 80, 120, 200, 300, 500, 700, 900, 1200, 1500, 3000]
)
# `tcpi_snd_wnd` in `struct tcp_info`
SEND_WINDOW = slice(228, 232)


def connect_clients(initial_length):
    clients = [open_socket("lan", socket.SOCK_STREAM, timeout=10) for _ in WRITE_SIZES]
    for client in clients:
        client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        client.connect(ADDRESS)
        client.sendall(bytes(initial_length))
        client.setblocking(False)
    time.sleep(1)
    return clients


def fill_windows(clients):
    """Writes until each window has been zero for a second. Returns the number of open ones."""
    start = time.monotonic()
    open_at = dict.fromkeys(clients, start)
    while (now := time.monotonic()) < min(start + TIMEOUT_SECONDS, max(open_at.values()) + 1):
        for client, write_size in zip(clients, WRITE_SIZES, strict=True):
            if any(client.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 256)[SEND_WINDOW]):
                open_at[client] = now
                with contextlib.suppress(BlockingIOError):
                    client.send(bytes(write_size))
        time.sleep(0.0005)
    return sum(now - it < 1 for it in open_at.values())


build_single_shop()
shop = start_single_shop()["shop-1"]
wait_until_connected()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS)
listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
listener.listen(99)
first_clients = connect_clients(310_000)
open_count = fill_windows(first_clients)
sockets = run_shell("shop", f"ss -tm sport = :{ADDRESS[1]}")
largest_memory = max(map(int, re.findall(r"skmem:\(r(\d+)", sockets)))
second_clients = connect_clients(200_000)
shop.send_signal(signal.SIGSTOP)
open_count += fill_windows(second_clients)
counters = run_shell("shop", "nstat -asz TcpExtTCPRcvQDrop TcpExtTCPZeroWindowDrop")
drop_count = sum(map(int, re.findall(r"Drop +(\d+)", counters)))
report_verdict(
    open_count == drop_count == 0 and largest_memory <= 1 << 20,
    f"{open_count} windows stayed open, the shop dropped {drop_count} segments, and its largest"
    f" socket held {largest_memory} bytes",
)
