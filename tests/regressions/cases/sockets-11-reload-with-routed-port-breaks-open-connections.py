"""A reload resets no flow; only `workers`, `key_file` and the admin socket need a restart.

Trigger: a pool of two, whose router sends the shop's packets to its second connector. A device has
a proxied connection. Each gateway gets its port in `routed_tcp_ports`, and is reloaded.
Expected: the open connection continues, as it does if the route leads to its own connector.
Failure: it is reset or hangs. The second connector takes the server's segments for routed ones,
and sends them to the shop instead of to the connector that has the socket.
CONTROL=1 adds another port.
"""

import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology,
    find_preferred_connector,
    launch_cluster,
    route_to_connectors,
    upgrade_gateway,
)
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import get_longest_stall, open_stream

PORT = 7001

build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
route_to_connectors([3 - find_preferred_connector(1)])
read_times = open_stream("lan-1", "app", (SERVER_ADDRESS, PORT))
time.sleep(1)
for gateway in "connector-1", "connector-2", "shop-1":
    setting = f"routed_tcp_ports = [{PORT + IS_CONTROL}]\n"
    edit_config(gateway, "[intercept]\n", f"[intercept]\n{setting}")
    exit_status, output = upgrade_gateway(gateway)
    assert exit_status == 0, f"set-up failed: {output}"
reloaded_at = time.time()
time.sleep(10)
end = read_times[-1] if isinstance(read_times[-1], str) else None
stall_s = get_longest_stall(read_times, reloaded_at)
report_verdict(not end and stall_s < 5, f"the server's error: {end}; longest stall: {stall_s} s")
