"""With `preserve_source = false`, a device's reply keeps the address that the request had.

Trigger: a pool of two such connectors. A server queries a device through the connector that does
not own the flow, so the owner's kernel has not seen the request. CONTROL=1 routes to the owner.
Expected: the server gets the reply from the device's address, also in fragments.
Failure: the owner takes the reply for a new flow, and gives it its own address.
"""

import socket

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology,
    find_preferred_connector,
    get_lan_address,
    launch_cluster,
    route_to_connectors,
)
from harness.single_shop import edit_config
from harness.sockets import is_echoed, open_socket, start_socket_thread

DEVICE = (get_lan_address(1), 53)


def answer_queries(device):
    while True:
        device.sendto(*device.recvfrom(9999))


build_topology(shop_count=1, connector_count=2, has_etcd=False, has_lte=False, has_delay=False)
for connector in "connector-1", "connector-2":
    edit_config(connector, "preserve_source = true", "preserve_source = false")
launch_cluster()
owner = find_preferred_connector(1)
route_to_connectors([owner if IS_CONTROL else 3 - owner])
start_socket_thread(answer_queries, open_socket("lan-1", bind=DEVICE))
results = [is_echoed("app", DEVICE, socket.SOCK_DGRAM, size, timeout=3) for size in (100, 4000)]
report_verdict(all(results), f"replies of 100 and 4,000 bytes arrived: {results}")
