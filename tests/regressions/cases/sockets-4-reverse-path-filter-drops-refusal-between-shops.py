"""A connection to a closed port of another shop fails with ECONNREFUSED.

Trigger: the connector lists `interfaces`, and its host has `rp_filter=2`, as systemd sets it.
Expected: connect() is refused at once.
Failure: it hangs until its own timeout, because the kernel drops the connector's reset.
CONTROL=1 leaves `rp_filter` at 0.
"""

import socket
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.nodes import run_shell
from harness.single_shop import edit_config
from harness.sockets import is_echoed, open_socket, start_echo_server

ACCESS = '\n[[segment]]\nname = "lan"\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n'
OPEN_ENDPOINT, CLOSED_ENDPOINT = (get_lan_address(2), 9100), (get_lan_address(2), 9101)

build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ACCESS)
assert run_operator_command("policy push policy.toml")[0] == 0
edit_config("connector-1", "interfaces = []", 'interfaces = ["app0"]')
if not IS_CONTROL:
    run_shell(
        "connector-1",
        "sysctl -qw net.ipv4.conf.all.rp_filter=2 net.ipv4.conf.default.rp_filter=2",
    )
launch_cluster()
start_echo_server("lan-2", OPEN_ENDPOINT)
assert is_echoed("lan-1", OPEN_ENDPOINT, timeout=5), "set-up failed: the open port does not answer"

outcome = "connected"
try:
    open_socket("lan-1", socket.SOCK_STREAM, timeout=10).connect(CLOSED_ENDPOINT)
except OSError as error:
    outcome = get_error_name(error)
report_verdict(outcome == "ECONNREFUSED", f"connect() to the closed port: {outcome}")
