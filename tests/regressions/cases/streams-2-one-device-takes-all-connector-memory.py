"""No device can take what others need; one owner gets 2/5 of a connector's memory, and 1/8 is
reserved for payments.

Trigger: one device of shop-1 opens 600 bulk connections while they are idle. The server then
sends on all of them, and the device reads nothing. The connector has `memory_limit_mb = 64`
(the default needs 5,000 connections).
Expected: another device of shop-1 can open a payment, and shop-2 can open video and bulk
connections.
Failure: the device keeps the connector's whole limit, and all of these get ECONNREFUSED for as
long as it does not read.
CONTROL=1 lets the server send on each connection before the next one opens, so that the device
stops at its share.
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster
from harness.nodes import run_shell
from harness.single_shop import PAYMENT_ENDPOINT, SERVER_ADDRESS, edit_config
from harness.sockets import open_socket, start_echo_server

CONNECTION_COUNT, PROBE_COUNT = 600, 10
BULK_PORT, VIDEO_PORT, STALLED_PORT = 8590, 554, 25000
SECOND_DEVICE = "10.128.0.11"


def fill_connections(connections):
    for connection in connections:
        with contextlib.suppress(OSError):
            connection.send(bytes(1 << 16))


def is_echoed(node, source, port):
    with (
        contextlib.suppress(OSError),
        open_socket(node, socket.SOCK_STREAM, (source, 0), timeout=2) as connection,
    ):
        connection.connect((SERVER_ADDRESS, port))
        connection.send(b"x")
        return connection.recv(1) == b"x"
    return False


build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
edit_config("connector-1", "[gateway]\n", "[gateway]\nmemory_limit_mb = 64\n")
run_shell("lan-1", f"ip addr add {SECOND_DEVICE}/24 dev eth0")
launch_cluster()
start_echo_server("app", PAYMENT_ENDPOINT)
start_echo_server("app", (SERVER_ADDRESS, VIDEO_PORT))
listener = open_socket("app", socket.SOCK_STREAM, (SERVER_ADDRESS, STALLED_PORT), timeout=3)
listener.listen(CONNECTION_COUNT)

clients, servers = [], []
with contextlib.suppress(ConnectionRefusedError):
    for _ in range(CONNECTION_COUNT):
        client = open_socket("lan-1", socket.SOCK_STREAM, timeout=3)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16384)
        client.connect((SERVER_ADDRESS, STALLED_PORT))
        server = listener.accept()[0]
        server.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 32768)
        server.setblocking(False)
        clients.append(client)
        servers.append(server)
        if IS_CONTROL:
            for _ in range(10):
                fill_connections(servers[-1:])
                time.sleep(0.005)
for _ in range(50):
    fill_connections(servers)
    time.sleep(0.2)

probes = {
    "payments of another device of shop-1": ("lan-1", SECOND_DEVICE, PAYMENT_ENDPOINT[1]),
    "payments of shop-2": ("lan-2", get_lan_address(2), PAYMENT_ENDPOINT[1]),
    "video of shop-2": ("lan-2", get_lan_address(2), VIDEO_PORT),
    "bulk of shop-2": ("lan-2", get_lan_address(2), BULK_PORT),
}
failure_counts = {
    name: sum(not is_echoed(*probe) for _ in range(PROBE_COUNT)) for name, probe in probes.items()
}
report_verdict(
    not any(failure_counts.values()),
    f"after {len(servers)} stalled connections, failed of {PROBE_COUNT}: {failure_counts}",
)
