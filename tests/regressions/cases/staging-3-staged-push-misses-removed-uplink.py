"""A staged candidate is rolled back if it leaves a class with traffic no uplink of the canary.

Trigger: the current text keeps bulk off LTE. The candidate removes the fiber uplink. A device in
the canary sends on one bulk connection, and opens more.
Expected: the push rolls back and exits with 1.
Failure: bulk stops during the watch, and the candidate is promoted to all shops.
CONTROL=1 keeps bulk off the fiber with a link rule instead.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, launch_cluster, run_operator_command
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, is_echoed, open_stream, start_thread

POLICY, SERVER = Path(RUN_DIRECTORY, "d/policy.toml"), (SERVER_ADDRESS, 9000)
LINK_RULE = '\n[[link_rule]]\nclasses = ["bulk"]\ndeny = [{}]\n'
REMOVAL = '\n[[uplink]]\nkind = "fiber"\nenabled = false\n'


def connect_repeatedly():
    while True:
        is_echoed("lan-1", SERVER)
        time.sleep(0.3)


build_topology(shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_delay=False)
initial_text = POLICY.read_text()
stable_text = initial_text + LINK_RULE.format('"lte"')
POLICY.write_text(stable_text)
assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
launch_cluster(settling_time_s=6)
read_times = open_stream("lan-1", "app", SERVER)
start_thread(connect_repeatedly)
control_text = initial_text + LINK_RULE.format('"lte", "fiber"')
POLICY.write_text(control_text if IS_CONTROL else stable_text + REMOVAL)
started_at = time.time()
status, output = run_operator_command(
    "policy push policy.toml --shop shop-1 --watch 35s", timeout_s=60
)
stall_s = get_longest_stall(read_times, started_at)
report_verdict(
    status == 1 or (status == 0 and stall_s < 3),
    f"the connection delivered nothing for {stall_s} s; status {status},"
    f" {output.splitlines()[-1]!r}",
)
