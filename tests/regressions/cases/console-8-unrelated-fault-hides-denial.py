"""A candidate that denies a canary's traffic is rolled back, whatever happens to other shops.

Trigger: the candidate denies one of two canaries a port. During the watch, a shop that is no
canary loses power. The canary's device then connects three times a second.
Expected: the push rolls back and exits with 1.
Failure: the denial counts as chance, and the candidate is promoted to all shops.
CONTROL=1 lets the other shop run.
"""

import threading
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    kill_gateway,
    launch_cluster,
    run_operator_command,
)
from harness.sockets import is_echoed

results = []


def connect_repeatedly():
    while True:
        results.append(is_echoed("lan-1", ECHO_ENDPOINT))
        time.sleep(0.3)


def start_timer(delay_s, function, *arguments):
    timer = threading.Timer(delay_s, function, arguments)
    timer.daemon = True
    timer.start()


build_topology(
    shop_count=8, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster(settling_time_s=6)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(f'[[access]]\naction = "deny"\nports = [{ECHO_ENDPOINT[1]}]\n')
if not IS_CONTROL:
    start_timer(2, kill_gateway, "shop-8")
start_timer(10, connect_repeatedly)
status, output = run_operator_command(
    "policy push policy.toml --shop shop-1 --shop shop-2 --watch 25s", timeout_s=60
)
denial_count = results.count(False)
assert denial_count > 0, "set-up failed: the candidate denies nothing"
report_verdict(
    status == 1,
    f"{denial_count} of {len(results)} connections were denied in the watch;"
    f" status {status}, {output.splitlines()[-1]!r}",
)
