"""A call gains at most 30 ms of round trip at p99 beside bulk (B5, RT-11), through any hubs.

Trigger: two services have one connector each. Each of two hubs reaches only one of them, so the
shop uses a secondary hub. The call goes to the first service, and stock transfers in both
directions fill the LTE uplink toward the second. The measurement starts after 10 s.
CONTROL=1 has no partition.
Expected: the call gains at most 30 ms at p99.
Failure: the tunnel to the other hub carries no call, so its bulk keeps the longer queue of an
uplink without calls.
"""

import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
    start_call,
)
from harness.nodes import run_shell
from harness.sockets import open_socket, start_socket_thread

STOCK_ENDPOINT = ("10.0.5.8", 9100)
STOCK_SERVICE = (
    '\n[[service]]\nname = "stock"\nconnectors = ["connector-2"]\nprefixes = ["10.0.5.8"]\n'
)
RTT_MS, UPLINK_MBIT, MAX_ADDED_DELAY_MS = 100, 2.5, 30
SETTLING_TIME_S, MEASUREMENT_TIME_S, TRANSFER_COUNT = 10, 30, 4
read_lengths = []


def write_forever(connection):
    while True:
        connection.sendall(bytes(1 << 16))


def read_forever(connection):
    while data := connection.recv(1 << 18):
        read_lengths.append(len(data))


build_topology_with_uplinks(
    [[("lte", RTT_MS, UPLINK_MBIT, False)]], hub_count=2, has_etcd=False, connector_workers=1
)
run_shell("app", f"ip addr add {STOCK_ENDPOINT[0]}/24 dev eth0")
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(policy.read_text().replace(', "connector-2"]', "]") + STOCK_SERVICE)
assert run_operator_command("policy push policy.toml")[0] == 0
route_to_connectors([1])
run_shell(
    "rt",
    f"ip rule add from {STOCK_ENDPOINT[0]} lookup 9; "
    "ip route add 10.128.0.0/10 via 10.0.12.2 table 9",
)
launch_cluster()
if not IS_CONTROL:
    legs = [("hub1", "dc2"), ("dc2", "hub1"), ("hub2", "dc1"), ("dc1", "hub2")]
    drop_packets(*(f"iifname {source} oifname {destination}" for source, destination in legs))
time.sleep(3)

start_time = time.time() + SETTLING_TIME_S
get_records = start_call(1, start_time + MEASUREMENT_TIME_S)
listener = open_socket("app", socket.SOCK_STREAM, STOCK_ENDPOINT, timeout=10)
listener.listen()
for _ in range(TRANSFER_COUNT):
    client = open_socket("lan-1", socket.SOCK_STREAM)
    client.connect(STOCK_ENDPOINT)
    for connection in client, listener.accept()[0]:
        start_socket_thread(read_forever, connection)
        start_socket_thread(write_forever, connection)
time.sleep(start_time - time.time())
read_lengths.clear()
time.sleep(MEASUREMENT_TIME_S)
goodput_mbit = sum(read_lengths) / 2 / 125e3 / MEASUREMENT_TIME_S

upstream, downstream = get_records()
added_delays_ms = sorted(
    1000 * (age + downstream["delivered"][number]) - RTT_MS
    for number, age in upstream["delivered"].items()
    if upstream["sent"][number] > start_time and number in downstream["delivered"]
)
assert len(added_delays_ms) > 1000, "set-up failed: the call does not work"
p90_ms, p99_ms = (added_delays_ms[int(len(added_delays_ms) * it)] for it in (0.9, 0.99))
report_verdict(
    p99_ms <= MAX_ADDED_DELAY_MS,
    f"the call gained {p99_ms:.0f} ms at p99 and {p90_ms:.0f} ms at p90, beside"
    f" {goodput_mbit:.1f} of {UPLINK_MBIT} Mbit/s of bulk",
)
