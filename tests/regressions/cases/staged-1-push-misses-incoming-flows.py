"""A staged push is rolled back if the candidate denies traffic that the current text allows.

Trigger: the candidate denies the connections that a server opens to the canary, which only the
connector sees.
Expected: status 1, and status 0 for a candidate that denies a port without traffic.
Failure: the candidate is promoted to all shops.
CONTROL=1 pushes only the harmless candidate.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.sockets import is_echoed, start_echo_server, start_thread

TILL_ENDPOINT, UNUSED_PORT = (get_lan_address(1), 9100), 9300


def connect_repeatedly():
    while True:
        is_echoed("app", TILL_ENDPOINT)
        time.sleep(0.3)


def is_promoted(denied_port):
    text = Path(RUN_DIRECTORY, "d/policy.toml").read_text()
    rule = f'[[access]]\naction = "deny"\nports = [{denied_port}]\n'
    Path(RUN_DIRECTORY, "d/candidate.toml").write_text(text + rule)
    status, output = run_operator_command("policy push candidate.toml --shop shop-1 --watch 12s")
    print(output)
    assert status in (0, 1), output
    return status == 0


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
start_echo_server("lan-1", TILL_ENDPOINT)
assert is_echoed("app", TILL_ENDPOINT, timeout=5), "set-up failed: no incoming connection"
start_thread(connect_repeatedly)
ports = [UNUSED_PORT] if IS_CONTROL else [UNUSED_PORT, TILL_ENDPOINT[1]]
promoted = [port for port in ports if is_promoted(port)]
report_verdict(promoted == [UNUSED_PORT], f"promoted candidates, by their denied port: {promoted}")
