"""A connection between shops has its opener's class on both hops, also in a pool (POL-6, POL-8).

Trigger: a rule with `source_ports` makes a connection a payment. A link rule keeps bulk off the
only uplink. The service has two connectors, and the port is outside the first connector's range.
Expected: the connection is a payment at the called shop too, and is answered.
Failure: the connector changes the source port, and the second hop is classified by that as bulk.
CONTROL=1 has one connector.
"""

import contextlib
import socket
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.sockets import open_socket, start_echo_server

# In a pool of two, each connector's range has one of these ports.
CALLEE, SOURCE_PORTS = (get_lan_address(2), 7000), [5000, 62000]
RULES = f"""
[[segment]]
name = "tills"

[[access]]
action = "allow"
from = ["tills"]
to = ["tills"]

[[rule]]
protocol = "tcp"
source_ports = {SOURCE_PORTS}
class = "payment"

[[link_rule]]
classes = ["bulk"]
deny = ["fiber"]
"""


def is_answered(source_port):
    client = open_socket("lan-1", socket.SOCK_STREAM, (get_lan_address(1), source_port), 5)
    with contextlib.suppress(OSError), client:
        client.connect(CALLEE)
        client.send(b"request")
        return client.recv(99) == b"request"
    return False


build_topology(
    shop_count=2,
    hub_count=2,
    connector_count=1 if IS_CONTROL else 2,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
)
launch_cluster()
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(policy.read_text() + RULES)
assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
assert run_operator_command("policy status --wait 10s")[0] == 0, "set-up failed: no version"
start_echo_server("lan-2", CALLEE)
answers = {port: is_answered(port) for port in SOURCE_PORTS}
report_verdict(all(answers.values()), f"answers by source port: {answers}")
