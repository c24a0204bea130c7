"""A call on a working hub gains at most 30 ms beside a download (B5, RT-11, FAIL-3).

Trigger: a shop on LTE (RTT 100 ms, 3 Mbit/s) has a call and a download. Its hub is frozen, and the
shop moves to the standby. The frozen hub resumes 10 s later.
CONTROL=1 kills the frozen hub instead.
Expected: the resumption of a hub that the shop has left does not disturb the call.
Failure: the hub relays the 10 s old packets in its socket in one burst. They fill the uplink's
buffer, and the call's datagrams expire behind them.
"""

import signal
import socket
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    launch_cluster_on_slow_links,
    list_hubs,
    signal_gateway,
    start_call,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_socket_thread

RTT_MS, PAUSE_S, MAX_LATE_COUNT = get_option("RTT_MS", 100), 10, 5
DOWNLOAD_ENDPOINT = (SERVER_ADDRESS, 9100)


def write_forever(connection):
    while True:
        connection.sendall(bytes(1 << 16))


def read_forever(connection):
    while connection.recv(1 << 18):
        pass


build_topology_with_uplinks(
    [[("lte", RTT_MS, get_option("MBIT", 3), False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
launch_cluster_on_slow_links()
listener = open_socket("app", socket.SOCK_STREAM, DOWNLOAD_ENDPOINT, timeout=10)
listener.listen()
client = open_socket("lan-1", socket.SOCK_STREAM)
client.connect(DOWNLOAD_ENDPOINT)
start_socket_thread(write_forever, listener.accept()[0])
start_socket_thread(read_forever, client)
get_records = start_call(1, time.time() + PAUSE_S + 13)
time.sleep(8)
hub = list_hubs(1)[0]
signal_gateway(hub, signal.SIGSTOP)
time.sleep(PAUSE_S)
assert list_hubs(1)[0] != hub, "set-up failed: no failover"
resume_time = time.time()
signal_gateway(hub, signal.SIGKILL if IS_CONTROL else signal.SIGCONT)

record = get_records()[1]
numbers = [number for number, sent_at in record["sent"].items() if sent_at > resume_time - 0.1]
ages = [record["delivered"].get(number) for number in numbers]
late_count = sum(age is None or age > RTT_MS / 2000 + 0.03 for age in ages)
report_verdict(
    late_count <= MAX_LATE_COUNT,
    f"{late_count} datagrams gained over 30 ms or were lost ({ages.count(None)} lost)",
)
