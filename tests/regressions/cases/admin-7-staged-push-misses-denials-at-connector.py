"""A staged candidate is rolled back if it denies traffic from a canary that the current text
allows.

Trigger: a device in the canary connects three times a second to a server in another shop. The
candidate narrows the rule's `to` segment, which only the connector can check.
Expected: the push rolls back and exits with 1.
Failure: every connection is denied during the watch, and the candidate is promoted to all shops.
CONTROL=1 narrows the `from` segment, which the canary checks itself.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.sockets import is_echoed, start_echo_server, start_thread

POLICY, SERVER = Path(RUN_DIRECTORY, "d/policy.toml"), (get_lan_address(2), 9100)
ACCESS_RULE = """
[[segment]]
name = "clients"
hosts = ["{client_hosts}"]
[[segment]]
name = "servers"
hosts = ["{server_hosts}"]
[[access]]
action = "allow"
from = ["clients"]
to = ["servers"]
"""
results = []


def push_policy(client_hosts, server_hosts, options=""):
    rule = ACCESS_RULE.format(client_hosts=client_hosts, server_hosts=server_hosts)
    POLICY.write_text(initial_text + rule)
    return run_operator_command(f"policy push policy.toml {options}")


def connect_repeatedly():
    while True:
        results.append(is_echoed("lan-1", SERVER))
        time.sleep(0.3)


build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
initial_text = POLICY.read_text()
assert push_policy("2-63", "2-63")[0] == 0, "set-up failed: no push"
launch_cluster(settling_time_s=6)
start_echo_server("lan-2", SERVER)
seconds = wait_until(lambda: is_echoed("lan-1", SERVER), 10)
assert seconds is not None, "set-up failed: no connection between the shops"

start_thread(connect_repeatedly)
hosts = ("2-9", "2-63") if IS_CONTROL else ("2-63", "2-9")
status, output = push_policy(*hosts, "--shop shop-1 --watch 20s")
denial_count = results.count(False)
assert denial_count > 0, "set-up failed: the candidate denies nothing"
report_verdict(
    status == 1,
    f"{denial_count} of {len(results)} connections failed in the watch;"
    f" status {status}, {output.splitlines()[-1]!r}",
)
