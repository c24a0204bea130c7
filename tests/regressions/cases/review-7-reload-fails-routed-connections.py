"""A reload of a shop only delays new TCP connections, also on `routed_tcp_ports` (UPG-1, RT-10).

Trigger: default settings except for `routed_tcp_ports`, and no fault. Tills connect to that port
while the shop is reloaded eight times.
Expected: every connect() succeeds.
Failure: some fail with EHOSTUNREACH.
CONTROL=1 proxies the port.
"""

import socket
import time
from collections import Counter

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.cluster import build_topology, launch_cluster, upgrade_gateway
from harness.single_shop import PAYMENT_ENDPOINT, edit_config
from harness.sockets import open_socket, start_echo_server, start_thread

RESULTS = Counter()


def connect_repeatedly():
    while True:
        with open_socket("lan-1", socket.SOCK_STREAM, timeout=8) as till:
            try:
                till.connect(PAYMENT_ENDPOINT)
                RESULTS["ok"] += 1
            except OSError as error:
                RESULTS[get_error_name(error)] += 1
        time.sleep(0.02)


build_topology(shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False)
for gateway in () if IS_CONTROL else ("shop-1", "connector-1"):
    edit_config(gateway, "[intercept]\n", "[intercept]\nrouted_tcp_ports = [8583]\n")
launch_cluster()
start_echo_server("app", PAYMENT_ENDPOINT)
for _ in range(8):
    start_thread(connect_repeatedly)
time.sleep(2)
assert set(RESULTS) == {"ok"}, f"set-up failed: {RESULTS}"
for _ in range(8):
    assert upgrade_gateway("shop-1")[0] == 0, "set-up failed: no reload"
    time.sleep(2)
report_verdict(set(RESULTS) == {"ok"}, f"results of connect(): {dict(RESULTS)}")
