"""A reset reaches the far application, also across an upgrade, and no descriptor stays behind.

Trigger: a connector that carries 480 Mbit/s of bulk is upgraded repeatedly, while a till opens
short payment connections, sends a request on each and resets it.
Expected: the server sees every connection end.
Failure: after some upgrades, connections stay open at the server for good, and the new process
keeps their sockets without a flow.
CONTROL=1 leaves out the upgrades.
"""

import contextlib
import random
import select
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology, get_status, launch_cluster, upgrade_gateway
from harness.nodes import fork_in_node, start_process
from harness.single_shop import PAYMENT_ENDPOINT, SERVER_ADDRESS

DURATION_SECONDS, BATCH_SIZE, BULK_PORT = 60, 20, 25000


def serve_payments(end):
    """Returns the number of connections that have ended, and the number that are still open at
    `end`.
    """
    listener, poller, connections, ended_count = (
        socket.create_server(PAYMENT_ENDPOINT, backlog=4096),
        select.epoll(),
        {},
        0,
    )
    poller.register(listener, select.EPOLLIN)
    while time.time() < end:
        for descriptor, _ in poller.poll(0.1):
            if descriptor == listener.fileno():
                connection = listener.accept()[0]
                connections[connection.fileno()] = connection
                poller.register(connection, select.EPOLLIN)
                continue
            with contextlib.suppress(ConnectionResetError):
                if connections[descriptor].recv(1000):
                    continue
            connections.pop(descriptor).close()
            ended_count += 1
    return ended_count, len(connections)


def send_and_reset_payments(end):
    while time.time() < end:
        connections = [socket.socket() for _ in range(BATCH_SIZE)]
        for connection in connections:
            connection.setblocking(False)
            connection.connect_ex(PAYMENT_ENDPOINT)
        for connection in connections:
            select.select([], [connection], [], 3)
            connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            with contextlib.suppress(OSError):
                connection.send(bytes(100))
            connection.close()


build_topology(
    shop_count=1,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    connector_workers=1,
)
launch_cluster()
start_process("app", "iperf3", "--server", "--one-off", "--port", str(BULK_PORT))
end = time.time() + DURATION_SECONDS
get_server_counts = fork_in_node("app", serve_payments, end + 12)
time.sleep(0.5)
start_process(
    "lan-1",
    "iperf3",
    "--client",
    SERVER_ADDRESS,
    "--port",
    str(BULK_PORT),
    "--time",
    str(DURATION_SECONDS),
    "--parallel",
    "8",
    "--bitrate",
    "60M",
)
wait_for_till = fork_in_node("lan-1", send_and_reset_payments, end)
upgrade_count = 0
while time.time() < end - 1:
    time.sleep(random.uniform(0.1, 0.2))
    if not IS_CONTROL:
        exit_code, output = upgrade_gateway("connector-1")
        assert exit_code == 0, output
        upgrade_count += 1
wait_for_till()
ended_count, open_count = get_server_counts()
flow_count = sum(
    session["flow_count"]
    for worker in get_status("connector-1")["workers"]
    for session in worker["sessions"]
)
report_verdict(
    open_count == 0,
    f"after {upgrade_count} upgrades, {open_count} of {ended_count + open_count} reset connections"
    f" are still open at the server; the connector has {flow_count} flows",
)
