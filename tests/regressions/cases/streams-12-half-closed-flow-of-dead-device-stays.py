"""A gateway probes an idle application with TCP keepalives, and resets the flow of a device that
does not answer.

Trigger: a device sends a request, calls `shutdown(SHUT_WR)` to wait for events, and then loses
power. The server has no event to send, and relies on its own keepalives. All hosts' keepalive
times are shortened from 2 hours to 4 s.
Expected: the server's connection is reset, as it is through a router.
Failure: the flow stays open in both gateways and in the server without a time limit.
CONTROL=1 leaves out the `shutdown`.
"""

import socket
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import run_shell
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

ADDRESS, DEVICE, TCP_CLOSE = (SERVER_ADDRESS, 25000), "10.128.0.11", 7

build_single_shop()
for node in "shop", "dc", "app":
    run_shell(
        node,
        "sysctl -qw net.ipv4.tcp_keepalive_time=2 net.ipv4.tcp_keepalive_intvl=1"
        " net.ipv4.tcp_keepalive_probes=2",
    )
run_shell("lan", f"ip addr add {DEVICE}/24 dev eth0")
start_single_shop()
wait_until_connected()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS, timeout=5)
listener.listen(1)
client = open_socket("lan", socket.SOCK_STREAM, (DEVICE, 0), timeout=5)
client.connect(ADDRESS)
server = listener.accept()[0]
server.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
client.send(b"subscribe")
if not IS_CONTROL:
    client.shutdown(socket.SHUT_WR)
time.sleep(1)
run_shell("lan", f"ip addr del {DEVICE}/24 dev eth0")

seconds = wait_until(
    lambda: server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == TCP_CLOSE, 80
)
report_verdict(
    seconds is not None,
    (
        f"the server was reset after {seconds} s"
        if seconds is not None
        else "the server's connection is still open after 80 s, 20 times the keepalive timeout"
    ),
)
