"""A flow holds at most 1 MiB in the gateway's kernel, and all buffers stay within
`memory_limit_mb`.

Trigger: the connector's host is tuned with a default receive buffer of 4 MiB
(`net.ipv4.tcp_rmem`), and has `memory_limit_mb = 64`. One device opens downloads, one after
another, and does not read them.
Expected: at most 1 MiB in each of the connector's sockets, and at most 64 MB in all.
Failure: about 2.5 MB in each, and about 145 MB in all, because the connector keeps the larger
buffer but counts 128 KiB.
CONTROL=1 keeps the default of Linux.
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

ADDRESS, MAX_CONNECTION_COUNT, LIMIT_MB = (SERVER_ADDRESS, 25000), 100, 64

build_single_shop()
edit_config("connector-1", "[gateway]\n", f"[gateway]\nmemory_limit_mb = {LIMIT_MB}\n")
if not IS_CONTROL:
    run_shell("dc", "sysctl -qw net.ipv4.tcp_rmem='4096 4194304 16777216'")
start_single_shop()
wait_until_connected()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS, timeout=5)
listener.listen(1)
connections = []
with contextlib.suppress(ConnectionRefusedError):
    for _ in range(MAX_CONNECTION_COUNT):
        client = open_socket("lan", socket.SOCK_STREAM, timeout=5)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        client.connect(ADDRESS)
        server = listener.accept()[0]
        server.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 131072)
        server.setblocking(False)
        connections += [client, server]
        for _ in range(30):
            with contextlib.suppress(OSError):
                server.send(bytes(1 << 18))
            time.sleep(0.002)
time.sleep(2)
queue_lengths = [
    int(line.split()[1]) for line in run_shell("dc", f"ss -tnH dport = {ADDRESS[1]}").splitlines()
]
report_verdict(
    max(queue_lengths) <= 1 << 20 and sum(queue_lengths) <= LIMIT_MB * 10**6,
    f"{len(queue_lengths)} sockets of the connector hold {sum(queue_lengths) / 1e6:.0f} MB, the"
    f" largest {max(queue_lengths) / 1e6:.2f} MB",
)
