"""On the TCP fallback, video and bulk toward the shop stop for good after an idle period.

Trigger: the shop's network blocks UDP, and its NAT expires idle TCP mappings (here after 25 s;
usually 5 to 60 min). A bulk connection is idle for longer than that, and then the server sends.
Expected: the bytes arrive within 3 s.
Failure: nothing arrives, while payments work and the status shows the path as up.
CONTROL=1 keeps the NAT's default timeout of 5 days.
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_socket_thread

NAT_TIMEOUT_S, BYTE_COUNT, MAX_STALL_S, WATCH_S = 25, 100_000, 3, 30


def measure_download(server, client):
    """Returns the number of bytes that arrive within WATCH_S, and the time that they take."""
    start_socket_thread(server.sendall, bytes(BYTE_COUNT))
    started_at, received_count = time.monotonic(), 0
    client.settimeout(WATCH_S)
    with contextlib.suppress(OSError):
        while received_count < BYTE_COUNT and (data := client.recv(65536)):
            received_count += len(data)
    return received_count, time.monotonic() - started_at


build_single_shop(
    "--hub 192.0.2.1:7000 --hub 192.0.2.2:7000 --service 10.0.0.0/16 --uplink fiber=wan0"
)
run_shell("hub", "ip addr add 192.0.2.2/24 dev eth0")
run_shell(
    "net",
    """nft 'table ip mall {
    chain translate { type nat hook postrouting priority 100; iifname shop0 masquerade; }
    chain filter { type filter hook forward priority 0; iifname shop0 meta l4proto udp drop; }
}'""",
)
if not IS_CONTROL:
    run_shell(
        "net", f"sysctl -qw net.netfilter.nf_conntrack_tcp_timeout_established={NAT_TIMEOUT_S}"
    )
start_single_shop()
wait_until_connected()

listener = open_socket("app", socket.SOCK_STREAM, (SERVER_ADDRESS, 25000))
listener.listen()
client = open_socket("lan", socket.SOCK_STREAM, timeout=5)
client.connect((SERVER_ADDRESS, 25000))
server = listener.accept()[0]
assert measure_download(server, client)[0] == BYTE_COUNT, (
    "set-up failed: no download before the idle period"
)

time.sleep(NAT_TIMEOUT_S + 5)
received_count, seconds = measure_download(server, client)
report_verdict(
    received_count == BYTE_COUNT and seconds <= MAX_STALL_S,
    f"{received_count} of {BYTE_COUNT} bytes in {seconds:.1f} s after the idle period; payments"
    f" work: {is_echoed('lan', PAYMENT_ENDPOINT)}",
)
