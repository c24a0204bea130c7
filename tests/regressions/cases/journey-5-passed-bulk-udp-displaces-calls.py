"""Bulk never delays calls in a full connector, also if the pool passes it on (LOAD-1, LOAD-4).

Trigger: a server sends 100 Mbit/s of routed UDP of the bulk class to one shop. The route leads to
the other connector, which passes it to the owner. That has a CPU quota of 10%. Another shop has a
call through the owner, with a direct route.
CONTROL=1 routes the bulk directly to the owner.
Expected: 98% of the call arrives.
Failure: the passed bulk has the priority of voice, so the owner drops the call's datagrams.
"""

import socket
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    find_preferred_connector,
    get_lan_address,
    launch_cluster_on_slow_links,
    limit_cpu,
    route_to_connectors,
    start_call,
)
from harness.nodes import fork_in_node, run_shell
from harness.sockets import open_socket

UDP_SEGMENT, BATCH_LENGTH = 103, 12_000
BULK_BYTES_PER_S = get_option("BULK_MBIT", 100) * 125_000


def send_bulk(address, end_time):
    sender, start_time, byte_count = socket.socket(type=socket.SOCK_DGRAM), time.time(), 0
    sender.setsockopt(socket.IPPROTO_UDP, UDP_SEGMENT, 1200)
    while time.time() < end_time:
        while byte_count < (time.time() - start_time) * BULK_BYTES_PER_S:
            byte_count += sender.sendto(bytes(BATCH_LENGTH), address)
        time.sleep(0.002)


build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]] * 3, hub_count=2, has_etcd=False, connector_workers=1
)
launch_cluster_on_slow_links()
owners = {shop: find_preferred_connector(shop) for shop in SHOP_NUMBERS}
owner = sorted(owners.values())[1]
bulk_shop, other_shop = [shop for shop in SHOP_NUMBERS if owners[shop] == owner][:2]
route_to_connectors([owner])
if not IS_CONTROL:
    run_shell("rt", f"ip route add 10.128.{bulk_shop - 1}.0/24 via 10.0.{13 - owner}.2")
limit_cpu(f"connector-{owner}", get_option("QUOTA_US", 1000), 10_000)
sink_address, end_time = (get_lan_address(bulk_shop), 33000), time.time() + 15
sink = open_socket(f"lan-{bulk_shop}", bind=sink_address)
get_records = start_call(other_shop, end_time)
time.sleep(2)
fork_in_node("app", send_bulk, sink_address, end_time)
fractions = [len(record["delivered"]) / len(record["sent"]) for record in get_records()]
report_verdict(
    min(fractions) >= 0.98,
    f"{fractions[0]:.0%} of the other call arrived upstream, and {fractions[1]:.0%} downstream",
)
