"""A staged candidate is rolled back if it fails some of its canary's payments (POL-11).

Trigger: one payment of the canary has failed just before the push, and every second payment fails
during the watch.
Expected: the push rolls back and exits with 1.
Failure: "a payment failed" is no new fault, and the candidate is promoted.
CONTROL=1 lets no payment fail before the push.
"""

import json
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import build_topology, launch_cluster, run_operator_command
from harness.nodes import run_shell
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import is_echoed, start_echo_server, start_thread

CLOSED_ENDPOINT = ("10.0.5.99", PAYMENT_ENDPOINT[1])


def list_faults():
    output = run_operator_command("status --fleet operator.toml --worst 1 --json")[1]
    return json.loads(output)[0]["health"]["faults"]


def send_payments():
    time.sleep(3)
    while True:
        for endpoint in PAYMENT_ENDPOINT, CLOSED_ENDPOINT:
            is_echoed("lan-1", endpoint)
            time.sleep(1.5)


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
run_shell("app", f"ip addr add {CLOSED_ENDPOINT[0]}/24 dev eth0")
launch_cluster(settling_time_s=6)
start_echo_server("app", PAYMENT_ENDPOINT)
if not IS_CONTROL:
    assert not is_echoed("lan-1", CLOSED_ENDPOINT)
    assert wait_until(lambda: "payment_failed" in list_faults(), 10) is not None, "set-up failed"
start_thread(send_payments)
status, output = run_operator_command("policy push policy.toml --shop shop-1 --watch 35s")
report_verdict(status == 1, f"status {status}, {output.splitlines()[-1]!r}")
