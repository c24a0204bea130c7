"""Downloads that resume after an outage stay within the receiving gateway's memory limit.

Trigger: the shop has `memory_limit_mb = 32`. One device reads 12 downloads at full speed. Twice,
the hub is cut off for 12 s, after which the device reads nothing for 3 s. CONTROL=1 keeps the
default limit.
Expected: the senders block, and no download is reset.
Failure: the shop's window limit has expired at the connector, whose backlog then arrives at once,
and the shop resets downloads.
"""

import socket
import threading
import time

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.cluster import build_topology, launch_cluster
from harness.nodes import set_node_cut
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import open_socket, start_socket_thread, start_thread

ADDRESS, DOWNLOAD_COUNT, OUTAGE_S = (SERVER_ADDRESS, 25000), 12, 12


def send_endlessly(server):
    while True:
        server.sendall(bytes(1 << 18))


def read_download(client):
    buffer = bytearray(1 << 20)
    try:
        while is_reading.wait():
            byte_counts[client] += client.recv_into(buffer)
    except OSError as error:
        errors.append(get_error_name(error))


build_topology(1, 1, 1, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
if not IS_CONTROL:
    edit_config("shop-1", "[gateway]\n", "[gateway]\nmemory_limit_mb = 32\n")
launch_cluster()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS, timeout=5)
listener.listen()
is_reading, byte_counts, errors, servers = threading.Event(), {}, [], []
for _ in range(DOWNLOAD_COUNT):
    client = open_socket("lan-1", socket.SOCK_STREAM)
    client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    client.connect(ADDRESS)
    byte_counts[client] = 0
    servers.append(listener.accept()[0])
is_reading.set()
for client, server in zip(byte_counts, servers, strict=True):
    start_thread(read_download, client)
    start_socket_thread(send_endlessly, server)
for _ in range(2):
    time.sleep(3)
    set_node_cut("hub-1")
    time.sleep(OUTAGE_S)
    is_reading.clear()
    set_node_cut("hub-1", False)
    time.sleep(3)
    is_reading.set()
time.sleep(1)
assert errors or all(byte_counts.values()), "set-up failed: a download has not started"
report_verdict(
    not errors, f"{sum(byte_counts.values()) / 1e6:.0f} MB were read; errors: {errors or 'none'}"
)
