"""A staged candidate is rolled back if it denies traffic from a canary that the current text
allows.

Trigger: the candidate's link rule denies the canary's only kind of uplink to the class bulk. A
device sends on one connection of that class, and opens three more a second.
Expected: the push rolls back and exits with 1.
Failure: no bulk byte passes during the watch, and the candidate is promoted to all shops.
CONTROL=1 denies the same traffic with an access rule.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, launch_cluster, run_operator_command
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, is_echoed, open_stream, start_thread

SERVER = (SERVER_ADDRESS, 9000)
ACCESS_RULE = '\n[[access]]\naction = "deny"\nports = [9000]\n'
LINK_RULE = '\n[[link_rule]]\nclasses = ["bulk"]\ndeny = ["fiber"]\n'


def connect_repeatedly():
    while True:
        is_echoed("lan-1", SERVER)
        time.sleep(0.3)


build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster(settling_time_s=6)
read_times = open_stream("lan-1", "app", SERVER)
start_thread(connect_repeatedly)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULE if IS_CONTROL else LINK_RULE)
started_at = time.time()
status, output = run_operator_command("policy push policy.toml --shop shop-1 --watch 20s")
stall_s = get_longest_stall(read_times, started_at)
assert stall_s > 1, "set-up failed: the candidate does not stop the connection"
report_verdict(
    status == 1,
    f"the connection delivered nothing for {stall_s} s; status {status},"
    f" {output.splitlines()[-1]!r}",
)
