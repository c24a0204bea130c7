"""An idle shop with one metered uplink (satellite 600 ms, or LTE 400 ms) is unreachable for over 3
s after both of its hubs crash.

Trigger: the data centre writes on an idle connection to each of six such shops just after the
active and the standby hub of shop-1 are killed. A third hub keeps running. CONTROL=1 kills only
the active hub of shop-1.
Expected: the bytes arrive within 3 s.
Failure: they arrive after 3.3 to 3.9 s. Only the shop's own next ping starts the recovery.
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    get_lan_address,
    kill_gateway,
    launch_cluster_on_slow_links,
    list_hubs,
)
from harness.sockets import open_socket, start_thread

build_topology_with_uplinks(
    [[("satellite", 600, 5, True)], [("lte", 400, 10, True)]] * 3,
    hub_count=3,
    connector_count=1,
    has_etcd=False,
)
launch_cluster_on_slow_links()
connections = []
for shop in SHOP_NUMBERS:
    listener = open_socket(
        f"lan-{shop}", socket.SOCK_STREAM, (get_lan_address(shop), 8583), timeout=10
    )
    listener.listen()
    client = open_socket("app", socket.SOCK_STREAM, timeout=10)
    client.connect((get_lan_address(shop), 8583))
    connections.append((client, listener.accept()[0]))
time.sleep(12)
for hub in list_hubs(1)[: 1 if IS_CONTROL else 2]:
    kill_gateway(hub)
fault_time, delays = time.time(), {}


def measure_delay(shop, client, server):
    client.sendall(b"x")
    server.settimeout(30)
    delays[shop] = 30
    with contextlib.suppress(OSError):
        if server.recv(1):
            delays[shop] = round(time.time() - fault_time, 2)


for it in [
    start_thread(measure_delay, shop, *ends)
    for shop, ends in zip(SHOP_NUMBERS, connections, strict=False)
]:
    it.join()
report_verdict(
    max(delays.values()) <= 3,
    f"seconds until the byte arrived, by shop: {dict(sorted(delays.items()))}",
)
