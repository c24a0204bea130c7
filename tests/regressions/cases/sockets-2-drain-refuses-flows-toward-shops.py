"""A shop's last working connector takes new calls and connections in the first 10 s of its drain.

Trigger: the only connector has one worker and an open connection, so its drain lasts 30 s. After
2 s, the data centre and a second shop each start a call and a connection toward the first shop.
Expected: each is answered, like those that the shop opens (docs/operations.md).
Failure: the connector refuses every flow toward a shop from the start of its drain.
CONTROL=1 sends no SIGTERM.
"""

import signal
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    get_lan_address,
    launch_cluster,
    run_operator_command,
    signal_gateway,
)
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread

ACCESS = '\n[[segment]]\nname = "lan"\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n'
TARGETS = {
    "connection": ((get_lan_address(1), 9100), socket.SOCK_STREAM),
    "call": ((get_lan_address(1), 15000), socket.SOCK_DGRAM),
}


def echo_datagrams(server):
    while True:
        server.sendto(*server.recvfrom(999))


def list_refused_flows():
    return [
        f"{name} from {node}"
        for node in ("app", "lan-2")
        for name, target in TARGETS.items()
        if not is_echoed(node, *target)
    ]


build_topology(
    shop_count=2,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    connector_workers=1,
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ACCESS)
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster()
start_echo_server("lan-1", TARGETS["connection"][0])
start_socket_thread(echo_datagrams, open_socket("lan-1", bind=TARGETS["call"][0]))
assert not list_refused_flows(), "set-up failed: flows are refused before the drain"
connection = open_socket("lan-1", socket.SOCK_STREAM, timeout=5)
connection.connect(ECHO_ENDPOINT)
if not IS_CONTROL:
    signal_gateway("connector-1", signal.SIGTERM)
time.sleep(2)
assert is_echoed("lan-1", ECHO_ENDPOINT), "set-up failed: the shop's own connection is refused"
refused = list_refused_flows()
report_verdict(not refused, f"refused flows toward the shop: {refused}")
