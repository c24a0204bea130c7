"""A routed packet is refused only after 2 s without a path.

Trigger: a pool of two, and no fault. An application on the host of the shop's second connector,
such as a monitoring agent, sends a UDP query to a device.
Expected: it is answered, as a TCP connection from that host is.
Failure: it draws EHOSTUNREACH within 1 ms, because that connector has no session yet.
CONTROL=1 sends it from the host of the first connector.
"""

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.cluster import (
    build_topology,
    find_preferred_connector,
    get_lan_address,
    launch_cluster,
)
from harness.sockets import IP_RECVERR, open_socket, start_socket_thread

DEVICE_ENDPOINT = (get_lan_address(1), 161)


def answer_queries(server):
    while True:
        server.sendto(*server.recvfrom(999))


build_topology(shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False)
launch_cluster()
start_socket_thread(answer_queries, open_socket("lan-1", bind=DEVICE_ENDPOINT))
first = find_preferred_connector(1)
host = first if IS_CONTROL else 3 - first
client = open_socket(f"connector-{host}", bind=(f"10.0.{10 + host}.2", 0), timeout=4)
client.setsockopt(0, IP_RECVERR, 1)
outcome = "answered"
try:
    client.sendto(b"query", DEVICE_ENDPOINT)
    client.recv(999)
except OSError as error:
    outcome = get_error_name(error)
report_verdict(outcome == "answered", f"the first query: {outcome}")
