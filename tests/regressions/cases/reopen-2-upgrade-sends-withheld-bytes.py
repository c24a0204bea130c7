"""An upgrade resets no flow, also if blocked streams hold bytes from an outage.

Trigger: a shop with `memory_limit_mb = 32` has 12 downloads whose readers pause. Its uplink fails
for 40 s and returns. Then the connector is upgraded.
Expected: each download stays open.
Failure: the new process sends the bytes that the old one withheld, beyond the streams' windows. The
shop exceeds its memory limit, and evicts downloads.
CONTROL=1 leaves out the upgrade.
"""

import collections
import errno
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    drop_packets,
    get_memory_mb,
    launch_cluster,
    upgrade_gateway,
)
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import is_echoed, open_socket, start_socket_thread

DOWNLOAD_COUNT, DOWNLOAD_LENGTH, OUTAGE_S = 12, 16 << 20, 40
ENDPOINT = (SERVER_ADDRESS, 9200)


def send_download(connection):
    connection.sendall(bytes(DOWNLOAD_LENGTH))
    connection.shutdown(socket.SHUT_WR)
    connection.recv(1)


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
edit_config("shop-1", "[gateway]\n", "[gateway]\nmemory_limit_mb = 32\n")
launch_cluster()
listener = open_socket("app", socket.SOCK_STREAM, ENDPOINT)
listener.listen()
clients = []
for _ in range(DOWNLOAD_COUNT):
    clients.append(open_socket("lan-1", socket.SOCK_STREAM, timeout=30))
    clients[-1].connect(ENDPOINT)
    start_socket_thread(send_download, listener.accept()[0])
end_outage = drop_packets("iifname s1u0", "oifname s1u0")
time.sleep(OUTAGE_S)
end_outage()
assert is_echoed("lan-1", ECHO_ENDPOINT, timeout=20), "set-up failed: no tunnel after the outage"
time.sleep(3)
memory_before_mb = get_memory_mb("shop-1")
if not IS_CONTROL:
    exit_status, output = upgrade_gateway("connector-1")
    assert exit_status == 0, output
time.sleep(8)
memory_after_mb = get_memory_mb("shop-1")
error_numbers = [client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) for client in clients]
outcomes = [errno.errorcode.get(number, "open") for number in error_numbers]
report_verdict(
    outcomes == ["open"] * DOWNLOAD_COUNT,
    f"the downloads are {dict(collections.Counter(outcomes))}; the shop's memory went from "
    f"{memory_before_mb} to {memory_after_mb} MB",
)
