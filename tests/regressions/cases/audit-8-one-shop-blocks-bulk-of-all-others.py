"""One shop cannot take what other shops need: it gets at most 2/3 of a limit (LOAD-5).

Trigger: a device downloads 6 MB on each of 40 connections, and leaves them open and idle. Two
devices of that shop then open 1,000 idle connections each, or as many as they may. To save time,
the connector has `memory_limit_mb = 64`. CONTROL=1 closes each connection after its download.
Expected: another shop can open bulk connections.
Failure: each is refused, although no byte is buffered. The enlarged socket buffers count toward
the gateway's limit, but toward no share.
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import ECHO_ENDPOINT, build_topology, launch_cluster
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import is_echoed, open_socket, start_socket_thread

SERVER, DEVICES, FILE_LENGTH = (SERVER_ADDRESS, 9000), ("10.128.0.10", "10.128.0.11"), 6 << 20


def open_connection(address):
    client = open_socket("lan-1", socket.SOCK_STREAM, (address, 0), timeout=15)
    client.connect(SERVER)
    return client, listener.accept()[0]


def download_file():
    (client, server), received_count = open_connection(DEVICES[0]), 0
    start_socket_thread(server.sendall, bytes(FILE_LENGTH))
    while received_count < FILE_LENGTH:
        received_count += len(client.recv(1 << 20))
    if IS_CONTROL:
        client.close()
        server.close()
    return client, server


build_topology(2, 1, 1, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
edit_config("connector-1", "[gateway]\n", "[gateway]\nmemory_limit_mb = 64\n")
run_shell("lan-1", f"ip addr add {DEVICES[1]}/24 dev eth0")
launch_cluster()
listener = open_socket("app", socket.SOCK_STREAM, SERVER, timeout=15)
listener.listen()
downloads, idle_connections = [download_file() for _ in range(40)], []
for device in DEVICES:
    with contextlib.suppress(OSError):
        for _ in range(1000):
            idle_connections.append(open_connection(device))
time.sleep(8)
answered_count = sum(is_echoed("lan-2", ECHO_ENDPOINT, timeout=3) for _ in range(5))
report_verdict(
    answered_count == 5,
    f"{answered_count} of 5 bulk connections of the other shop work, beside"
    f" {len(idle_connections)} idle ones",
)
