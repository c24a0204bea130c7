"""A connection to an address without a route diverts no other flow (TCP-6, TCP-7, LOAD-5).

Trigger: both connectors have an `unreachable` route for an unused subnet of the service. One device
connects to it every 3 s. The router toward the servers does not answer the shop's second connector.
The preferred connector has no fault. FAULT=carrier takes that second link down instead.
Expected: every TCP connection and UDP query to a working server succeeds, as without that device.
Failure: the refusal of that one address moves all new flows of its class to the second connector.
CONTROL=1 leaves out the device's connections.
"""

import socket
import time
from collections import Counter

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    find_preferred_connector,
    launch_cluster,
    route_to_connectors,
)
from harness.nodes import run_shell
from harness.sockets import is_echoed, open_socket, start_thread

UNROUTED_ENDPOINT = ("10.0.99.1", ECHO_ENDPOINT[1])
FLOW_COUNT, FAILURE_COUNTS = 150, Counter()
FAULT_COMMANDS = {"router": "ip addr flush dev dc{}", "carrier": "ip link set dc{} down"}


def probe_server(kind):
    if not is_echoed("lan-1", ECHO_ENDPOINT, kind, timeout=5):
        FAILURE_COUNTS[kind.name] += 1


def echo_datagrams(server):
    while True:
        server.sendto(*server.recvfrom(999))


build_topology(shop_count=1, hub_count=2, has_etcd=False, has_lte=False, has_delay=False)
for number in 1, 2:
    run_shell(f"connector-{number}", "ip route add unreachable 10.0.99.0/24")
launch_cluster()
start_thread(echo_datagrams, open_socket("app", bind=ECHO_ENDPOINT))
preferred = find_preferred_connector(1)
route_to_connectors([preferred])
run_shell("rt", FAULT_COMMANDS[get_option("FAULT", "router")].format(3 - preferred))
threads = []
for index in range(FLOW_COUNT):
    if index % 30 == 5 and not IS_CONTROL:
        threads.append(start_thread(is_echoed, "lan-1", UNROUTED_ENDPOINT))
    threads += [start_thread(probe_server, it) for it in (socket.SOCK_STREAM, socket.SOCK_DGRAM)]
    time.sleep(0.1)
for thread in threads:
    thread.join()
report_verdict(not FAILURE_COUNTS, f"failures of {FLOW_COUNT} flows each: {dict(FAILURE_COUNTS)}")
