"""A download through the gateways is nearly as fast as from the connector's own host.

Trigger: the server is in another region, 70 ms of RTT and 1 Gbit/s behind the connector.
Expected: 10 MB take at most twice as long as from the connector's host, plus 0.5 s.
Failure: the window of the connector's socket grows too slowly, and they take six times as long.
CONTROL=1 uses an RTT of 1 ms.
"""

import socket
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import NAMESPACE_PATHS, add_node, build_delay_line, run_shell, start_process
from harness.single_shop import build_single_shop, start_single_shop, wait_until_connected
from harness.sockets import open_socket, start_socket_thread

ADDRESS, DOWNLOAD_LENGTH = ("10.0.6.7", 25000), 10_000_000
RTT_MS = 1 if IS_CONTROL else 70


def add_region():
    add_node("region")
    ends = NAMESPACE_PATHS["dc"], "region0", NAMESPACE_PATHS["region"], "eth0"
    start_process("dc", build_delay_line(), *ends, str(RTT_MS / 2), "1000", "50")
    wait_until(lambda: "eth0" in run_shell("region", "cat /proc/net/dev"), 5)
    run_shell("dc", "ip addr add 10.0.6.1/24 dev region0; ip link set region0 up txqueuelen 10000")
    run_shell(
        "region",
        f"ip addr add {ADDRESS[0]}/24 dev eth0; ip link set eth0 up txqueuelen 10000;"
        " ip route add default via 10.0.6.1",
    )


def serve_downloads(listener):
    while True:
        with listener.accept()[0] as connection:
            connection.sendall(bytes(DOWNLOAD_LENGTH))


def measure_download_time(node):
    start_time, length = time.monotonic(), 0
    with open_socket(node, socket.SOCK_STREAM, timeout=30) as client:
        client.connect(ADDRESS)
        while data := client.recv(1 << 20):
            length += len(data)
    assert length == DOWNLOAD_LENGTH, f"received {length} of {DOWNLOAD_LENGTH} bytes"
    return time.monotonic() - start_time


build_single_shop()
add_region()
start_single_shop()
wait_until_connected()
server = open_socket("region", socket.SOCK_STREAM, ADDRESS)
server.listen(4)
start_socket_thread(serve_downloads, server)
direct_s, tunnel_s = measure_download_time("dc"), measure_download_time("lan")
report_verdict(
    tunnel_s <= 2 * direct_s + 0.5,
    f"at an RTT of {RTT_MS} ms, 10 MB take {tunnel_s:.2f} s from the shop and {direct_s:.2f} s from"
    " the connector's host",
)
