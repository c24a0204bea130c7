"""Routed packets pass an uplink of any MTU from 256.

Trigger: the uplink's MTU is 300, and both ends send bursts of routed UDP. CONTROL=1 keeps 1,500.
Expected: the datagrams arrive, and both gateways still carry TCP afterwards.
Failure: a batch of four segments has no room for a packet, so the worker's loop never ends.
"""

import socket
import time

from harness import cluster
from harness.case import IS_CONTROL, get_option, report_verdict, wait_until
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import is_echoed, open_socket, start_socket_thread

MTU, PAYLOAD, PORT = 1500 if IS_CONTROL else get_option("MTU", 300), bytes(range(250)) * 4, 9001
ENDPOINTS = {"lan-1": (cluster.get_lan_address(1), PORT), "app": (SERVER_ADDRESS, PORT)}


def count_datagrams(node):
    while True:
        received_counts[node] += sockets[node].recv(2000) == PAYLOAD


def send_bursts():
    for _ in range(10):
        for node, destination in ("lan-1", "app"), ("app", "lan-1"):
            for _ in range(20):
                sockets[node].sendto(PAYLOAD, ENDPOINTS[destination])
        time.sleep(0.01)
    return min(received_counts.values()) >= 2000


cluster.build_topology(1, 1, 1, False, has_lte=False, has_delay=False, connector_workers=1)
run_shell("shop-1", f"ip link set wan0 mtu {MTU}")
run_shell("net", f"ip link set s1u0 mtu {MTU}")
cluster.launch_cluster(settling_time_s=0)
sockets = {node: open_socket(node, bind=endpoint) for node, endpoint in ENDPOINTS.items()}
received_counts = dict.fromkeys(sockets, 0)
for node in sockets:
    start_socket_thread(count_datagrams, node)
has_datagrams = wait_until(send_bursts, 15) is not None
has_tcp = is_echoed("lan-1", cluster.ECHO_ENDPOINT, socket.SOCK_STREAM, timeout=5)
report_verdict(has_datagrams and has_tcp, f"datagrams: {received_counts}, TCP works: {has_tcp}")
