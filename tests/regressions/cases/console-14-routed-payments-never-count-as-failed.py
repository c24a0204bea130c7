"""A refused payment counts as failed, also on one of the `routed_tcp_ports`.

Trigger: the payments' port is in `routed_tcp_ports` of both gateways. The server refuses five
payments.
Expected: the shop is `failing`.
Failure: it is `healthy`, with no failed payment.
CONTROL=1 routes another port.
"""

import json
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology, launch_cluster, run_operator_command
from harness.single_shop import PAYMENT_ENDPOINT, edit_config
from harness.sockets import open_socket

build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
port = PAYMENT_ENDPOINT[1] + IS_CONTROL
for gateway in "shop-1", "connector-1":
    edit_config(gateway, "[intercept]\n", f"[intercept]\nrouted_tcp_ports = [{port}]\n")
launch_cluster()
for _ in range(5):
    with open_socket("lan-1", socket.SOCK_STREAM) as till:
        assert till.connect_ex(PAYMENT_ENDPOINT) == 111, "set-up failed: no ECONNREFUSED"
    time.sleep(0.5)
time.sleep(7)
output = run_operator_command("status --fleet operator.toml --worst 1 --json")[1]
level = json.loads(output)[0]["level"]
report_verdict(level == "failing", f"after five refused payments, the shop is {level}")
