"""A staged candidate is rolled back if its canary gets a new fault.

Trigger: the canary's last three payments have failed before the push, and the next one succeeds
during the watch. The candidate has a wrong budget for the only uplink, so that the shop then stops
carrying bulk.
Expected: the push rolls back and exits with 1.
Failure: every fault below the earlier level is ignored, and the candidate is promoted.
CONTROL=1 lets no payment fail.
"""

import json
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import ECHO_ENDPOINT, build_topology, launch_cluster, run_operator_command
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import (
    is_echoed,
    open_socket,
    receive_exactly,
    start_echo_server,
    start_socket_thread,
)


def list_faults():
    output = run_operator_command("status --fleet operator.toml --worst 1 --json")[1]
    return json.loads(output)[0]["health"]["faults"]


def send_traffic():
    time.sleep(2)
    is_echoed("lan-1", PAYMENT_ENDPOINT)
    time.sleep(3)
    client = open_socket("lan-1", socket.SOCK_STREAM)
    client.connect(ECHO_ENDPOINT)
    while True:
        client.sendall(bytes(50_000))
        receive_exactly(client, 50_000)
        time.sleep(0.02)


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster(settling_time_s=6)
if not IS_CONTROL:
    assert not any(is_echoed("lan-1", PAYMENT_ENDPOINT) for _ in range(3))
    assert wait_until(lambda: "payments_fail" in list_faults(), 10) is not None, "set-up failed"
start_echo_server("app", PAYMENT_ENDPOINT)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write('[[uplink]]\nkind = "fiber"\nmonthly_budget_mb = 5\n')
start_socket_thread(send_traffic)
status, output = run_operator_command("policy push policy.toml --shop shop-1 --watch 25s")
assert status == 1 or "shedding" in list_faults(), "set-up failed: the shop sheds nothing"
report_verdict(status == 1, f"status {status}, {output.splitlines()[-1]!r}")
