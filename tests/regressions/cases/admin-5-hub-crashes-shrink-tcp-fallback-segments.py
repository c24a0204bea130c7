"""The TCP fallback takes smaller segments only on a path that blocks the larger ones.

Trigger: UDP is blocked, and the shop's standby hub crashes and starts again three times, 5 s
apart. Later the active hub is killed.
Expected: a download then takes about as many bytes on the uplink as before.
Failure: each early end of the idle connections counts as an MTU black hole, and the smallest
segment size stays for as long as the next connection lives.
CONTROL=1 has one crash.
"""

import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    get_lan_address,
    kill_gateway,
    launch_cluster_on_slow_links,
    launch_gateway,
    list_hubs,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, open_stream, start_socket_thread

SERVER, BYTE_COUNT = (SERVER_ADDRESS, 9000), 4_000_000


def count_uplink_bytes():
    fields = run_shell("shop-1", "grep wan0: /proc/net/dev").split(":")[1].split()
    return int(fields[0]) + int(fields[8])


def measure_download():
    """Returns the uplink's bytes per payload byte, and the payload's rate in Mbit/s."""
    client = open_socket("lan-1", socket.SOCK_STREAM, timeout=20)
    client.connect(SERVER)
    initial_count, started_at, received_count = count_uplink_bytes(), time.time(), 0
    start_socket_thread(listener.accept()[0].sendall, bytes(BYTE_COUNT))
    while received_count < BYTE_COUNT:
        data = client.recv(65536)
        assert data, "set-up failed: the download ended early"
        received_count += len(data)
    mbit = BYTE_COUNT * 8e-6 / (time.time() - started_at)
    return round((count_uplink_bytes() - initial_count) / BYTE_COUNT, 2), round(mbit, 1)


build_topology_with_uplinks(
    [[("fiber", 20, 10, False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
drop_packets("ip saddr 172.22.1.2 meta l4proto udp")
launch_cluster_on_slow_links()
listener = open_socket("app", socket.SOCK_STREAM, SERVER)
listener.listen()
open_stream("lan-1", "app", (SERVER_ADDRESS, 8583))
open_stream("lan-1", "app", (SERVER_ADDRESS, 9001), write_size=5000)
open_stream("app", "lan-1", (get_lan_address(1), 9001), write_size=5000)
time.sleep(1)
before = measure_download()
time.sleep(4)
active_hub, standby_hub = list_hubs(1)
for _ in range(1 if IS_CONTROL else 3):
    kill_gateway(standby_hub)
    launch_gateway(standby_hub)
    time.sleep(5)
time.sleep(15)
kill_gateway(active_hub)
time.sleep(10)
print(run_shell("shop-1", "ss -tin dport = :443 | grep -o ' mss:[0-9]*'"))
after = measure_download()
report_verdict(
    after[0] < 1.15 * before[0],
    f"(uplink bytes per payload byte, Mbit/s): {before} before the crashes, {after} after them",
)
