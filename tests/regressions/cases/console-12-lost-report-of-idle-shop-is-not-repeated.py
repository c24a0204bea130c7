"""A change of a shop's health reaches its hub although one report is lost.

Trigger: a payment of an idle shop on a metered uplink gets no answer. The uplink drops the shop's
packets for 1.5 s, just as the payment's 10 s end.
Expected: the hub shows the failed payment 15 s later.
Failure: the report is not repeated, and the hub shows no failed payment.
CONTROL=1 drops no packets.
"""

import json
import socket
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    launch_cluster,
    run_operator_command,
)
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import open_socket


def has_failed_payment():
    output = run_operator_command("status --fleet operator.toml --worst 1 --json")[1]
    return "payment_failed" in json.loads(output)[0]["health"]["faults"]


uplinks = [("lte", 60, 10, True)]
build_topology_with_uplinks([uplinks], hub_count=2, connector_count=1, has_etcd=False)
launch_cluster(settling_time_s=7)
listener = open_socket("app", socket.SOCK_STREAM, PAYMENT_ENDPOINT)
listener.listen()
till = open_socket("lan-1", socket.SOCK_STREAM, timeout=5)
till.connect(PAYMENT_ENDPOINT)
time.sleep(2)
till.send(bytes(100))
time.sleep(9.7)
if not IS_CONTROL:
    end_fault = drop_packets("ip saddr 172.22.1.2")
    time.sleep(1.5)
    end_fault()
seconds = wait_until(has_failed_payment, 15)
report_verdict(seconds is not None, f"seconds until the hub shows the failed payment: {seconds}")
