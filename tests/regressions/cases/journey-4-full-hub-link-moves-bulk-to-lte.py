"""A full hub moves no traffic to LTE, and shops leave it (LOAD-1, LOAD-2).

Trigger: a shop with fiber of 100 Mbit/s and LTE of 10 downloads through a hub whose link toward the
shops carries 8 Mbit/s. The standby is idle, and has no such limit.
CONTROL=1 puts the same limit on the link from the connector to that hub.
Expected: LTE carries under 10% of the bytes; or the shop has left the hub after 25 s.
Failure: the shop keeps the hub, and its download moves from the fiber to LTE, which gains nothing.
"""

import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    SERVER_ADDRESS,
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    get_active_hub,
    launch_cluster_on_slow_links,
)
from harness.nodes import run_shell
from harness.sockets import open_socket, start_socket_thread

FIBER_MBIT, HUB_MBIT, DURATION_S = 100, 8, 17


def write_forever(connection):
    while True:
        connection.sendall(bytes(65536))


def read_forever(connection):
    while connection.recv(1 << 18):
        pass


def start_download(shop):
    endpoint = (SERVER_ADDRESS, 9000 + shop)
    listener = open_socket("app", socket.SOCK_STREAM, bind=endpoint)
    listener.listen()
    client = open_socket(f"lan-{shop}", socket.SOCK_STREAM)
    client.connect(endpoint)
    server = listener.accept()[0]
    start_socket_thread(write_forever, server)
    start_socket_thread(read_forever, client)


def count_bytes(uplink):
    """Returns the bytes of both directions on that uplink of all shops."""
    rows = [
        line.replace(":", " ").split()
        for line in run_shell("net", "cat /proc/net/dev").splitlines()
    ]
    names = [f"s{shop}u{uplink}" for shop in SHOP_NUMBERS]
    return sum(int(row[1]) + int(row[9]) for row in rows if row[0] in names)


build_topology_with_uplinks(
    [[("fiber", 20, FIBER_MBIT, False), ("lte", 60, 10, False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
launch_cluster_on_slow_links()
hub = get_active_hub("shop-1")
for gateway in hub, "connector-1":
    run_shell(gateway, "ip link set eth0 gso_max_segs 1")
# 172.22.0.0/15 has both uplinks of the shop.
node, destination = ("connector-1", f"172.20.{hub[-1]}.1") if IS_CONTROL else (hub, "172.22.0.0/15")
run_shell(
    node,
    "tc qdisc add dev eth0 root handle 1: htb default 1; "
    "tc class add dev eth0 parent 1: classid 1:1 htb rate 1gbit quantum 1500; "
    f"tc class add dev eth0 parent 1: classid 1:2 htb rate {HUB_MBIT}mbit burst 5k quantum 1500; "
    "tc qdisc add dev eth0 parent 1:2 bfifo limit 100k; "
    f"tc filter add dev eth0 parent 1: u32 match ip dst {destination} flowid 1:2",
)
start_download(1)
time.sleep(8)
first_counts = [count_bytes(uplink) for uplink in (0, 1)]
time.sleep(DURATION_S)
fiber_mbit, lte_mbit = (
    (count_bytes(uplink) - first_counts[uplink]) * 8e-6 / DURATION_S for uplink in (0, 1)
)
final_hub = get_active_hub("shop-1")
report_verdict(
    final_hub != hub or lte_mbit < 0.1 * (fiber_mbit + lte_mbit),
    f"fiber carries {fiber_mbit:.1f} Mbit/s, and LTE {lte_mbit:.1f}; "
    f"the full hub is {hub}, and the shop uses {final_hub}",
)
