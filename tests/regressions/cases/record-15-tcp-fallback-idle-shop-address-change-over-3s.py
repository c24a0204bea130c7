"""Where UDP is blocked, an idle metered shop is unreachable for over 3 s after its address
changes.

Trigger: six shops have one metered LTE uplink with an RTT of 100 ms, which blocks UDP, so they
use TLS on port 443. Their uplinks get new addresses, at different phases of the keepalive, and
the data centre then writes on an idle connection to each. CONTROL=1 does not block UDP.
Expected: the bytes arrive within 3 s (the promise holds up to an RTT of 150 ms, and on TCP
too).
Failure: up to about 3.9 s.
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    drop_packets,
    get_lan_address,
    launch_cluster_on_slow_links,
)
from harness.nodes import run_shell
from harness.sockets import open_socket, start_thread


def measure_delay(shop, client, server, host_number):
    time.sleep(0.3 * shop)
    run_shell(
        f"shop-{shop}",
        f"ip addr flush dev wan0; ip addr add 172.22.{shop}.{host_number}/24 dev wan0; "
        f"ip route add default via 172.22.{shop}.254 dev wan0 metric 1",
    )
    change_time = time.time()
    client.sendall(b"x")
    with contextlib.suppress(OSError):
        server.recv(1)
    delays.append(round(time.time() - change_time, 2))


build_topology_with_uplinks(
    [[("lte", 100, 10, True)]] * 6, hub_count=2, connector_count=1, has_etcd=False
)
if not IS_CONTROL:
    drop_packets("ip saddr 172.22.0.0/16 meta l4proto udp")
launch_cluster_on_slow_links()
connections, delays = {}, []
for shop in SHOP_NUMBERS:
    listener = open_socket(
        f"lan-{shop}", socket.SOCK_STREAM, (get_lan_address(shop), 8583), timeout=10
    )
    listener.listen()
    client = open_socket("app", socket.SOCK_STREAM, timeout=10)
    client.connect((get_lan_address(shop), 8583))
    connections[shop] = client, listener.accept()[0]
    connections[shop][1].settimeout(20)
for host_number in 10, 11:
    time.sleep(10)
    for it in [
        start_thread(measure_delay, shop, *ends, host_number) for shop, ends in connections.items()
    ]:
        it.join()
report_verdict(max(delays) <= 3, f"seconds until the byte arrived: {sorted(delays)}")
