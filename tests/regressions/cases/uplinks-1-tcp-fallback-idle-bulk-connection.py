"""On the TCP fallback, video and bulk toward the shop stop for good after an idle period.

Trigger: the shop's network blocks UDP, and its NAT expires idle TCP mappings (here after 25 s;
usually 5 to 60 min). A bulk connection is idle for longer than that, and then the server sends.
It sends again just after the NAT has lost all mappings, as in a restart.
Expected: the bytes arrive within 3 s each time.
Failure: nothing arrives, while payments work and the status shows the path as up.
CONTROL=1 keeps the NAT's default timeout of 5 days.
"""

import contextlib
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import enter_namespace, run_shell
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_socket_thread

NAT_TIMEOUT_S, BYTE_COUNT, MAX_STALL_S, WATCH_S = 25, 100_000, 3, 30


def flush_nat_mappings():
    netlink_netfilter, conntrack_delete, request_flag = 12, 0x102, 1
    with enter_namespace("net"):
        netlink = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, netlink_netfilter)
    netlink.send(struct.pack("IHHIII", 20, conntrack_delete, request_flag, 0, 0, 0))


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
if not IS_CONTROL:
    flush_nat_mappings()
second_count, second_seconds = measure_download(server, client)
report_verdict(
    received_count == second_count == BYTE_COUNT and max(seconds, second_seconds) <= MAX_STALL_S,
    f"{second_count} bytes in {second_seconds:.1f} s after the NAT's restart; "
    f"{received_count} of {BYTE_COUNT} bytes in {seconds:.1f} s after the idle period; payments"
    f" work: {is_echoed('lan', PAYMENT_ENDPOINT)}",
)
