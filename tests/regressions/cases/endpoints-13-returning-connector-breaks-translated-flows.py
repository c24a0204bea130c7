"""A routed flow stays with its connector while that works (docs/connector-pools.md, POOL-1).

Trigger: the connectors have preserve_source = false. The shop's preferred one is down while a
connection on `routed_tcp_ports` and a SIP flow open through the other. It then starts again.
Expected: both continue, with the same source address, as proxied flows do.
Failure: the shop sends their next packets to the preferred connector, which translates them to its
own address. The connection stops for good.
CONTROL=1 leaves the preferred connector down.
"""

import contextlib
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology,
    find_preferred_connector,
    kill_gateway,
    launch_cluster,
    launch_gateway,
)
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import get_longest_stall, open_socket, open_stream, start_socket_thread

SIP_SERVER, sources = (SERVER_ADDRESS, 5060), set()


def record_sources(server):
    while True:
        sources.add(server.recvfrom(99)[1])


def send_messages(phone):
    while True:
        with contextlib.suppress(OSError):
            phone.sendto(b"OPTIONS", SIP_SERVER)
        time.sleep(0.1)


build_topology(shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False)
for gateway in "shop-1", "connector-1", "connector-2":
    edit_config(gateway, "[intercept]\n", "[intercept]\nrouted_tcp_ports = [179]\n")
    if gateway != "shop-1":
        edit_config(gateway, "preserve_source = true", "preserve_source = false")
launch_cluster()
preferred_connector = f"connector-{find_preferred_connector(1)}"
kill_gateway(preferred_connector)
time.sleep(4)
read_times = open_stream("lan-1", "app", (SERVER_ADDRESS, 179))
start_socket_thread(record_sources, open_socket("app", bind=SIP_SERVER))
start_socket_thread(send_messages, open_socket("lan-1"))
time.sleep(2)
start_time = time.time()
if not IS_CONTROL:
    launch_gateway(preferred_connector)
time.sleep(15)
stall_s = get_longest_stall(read_times, start_time)
report_verdict(
    stall_s < 3 and len(sources) == 1, f"TCP stalls for {stall_s} s; SIP has {len(sources)} sources"
)
