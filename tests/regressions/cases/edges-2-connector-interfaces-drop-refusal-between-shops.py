"""A connect() to a closed port, or one that the policy denies, fails with ECONNREFUSED.

Trigger: the connector's `[intercept]` lists its data-centre interface, as docs/operations.md
advises. A device connects to a closed port in another shop, and to a port that the access rules
deny only for that other shop. There is no fault.
Expected: both fail within a few round trips.
Failure: the first hangs until its timeout. The connector writes the reset to its TUN device,
and its own interface check drops it.
CONTROL=1 leaves `interfaces` empty.
"""

import socket
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.single_shop import edit_config
from harness.sockets import is_echoed, open_socket, start_echo_server

OPEN_PORT, CLOSED_PORT, DENIED_PORT = 9100, 9101, 9102
ACCESS_RULES = f"""
[[segment]]
name = "devices"

[[segment]]
name = "printers"
hosts = ["64-127"]

[[access]]
action = "allow"
from = ["devices"]
to = ["devices"]
ports = [{OPEN_PORT}, {CLOSED_PORT}]

[[access]]
action = "allow"
from = ["devices"]
to = ["printers"]
ports = [{DENIED_PORT}]
"""


def get_connect_result(port):
    try:
        with open_socket("lan-1", socket.SOCK_STREAM, timeout=8) as client:
            client.connect((get_lan_address(2), port))
    except OSError as error:
        return get_error_name(error)
    return "connected"


build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULES)
exit_code, output = run_operator_command("policy push policy.toml")
assert exit_code == 0, output
if not IS_CONTROL:
    edit_config("connector-1", "interfaces = []", 'interfaces = ["app0"]')
launch_cluster()
start_echo_server("lan-2", (get_lan_address(2), OPEN_PORT))
assert is_echoed("lan-1", (get_lan_address(2), OPEN_PORT), timeout=5), "set-up failed: no flow"

results = {"closed": get_connect_result(CLOSED_PORT), "denied": get_connect_result(DENIED_PORT)}
report_verdict(set(results.values()) == {"ECONNREFUSED"}, f"connect() by kind of port: {results}")
