"""Routed traffic between shops passes if the rules allow it (ACC-2, POL-8, RT-10).

Trigger: the first service is the card network on connector 1. The second is 10.0.0.0/8 on connector
2, and so covers the shops. A phone sends SIP to a phone in another shop.
Expected: it is answered, as TCP and real-time UDP are, and as `explain` says.
Failure: connector 1 carries it, as the first service's. The called shop takes it for a flow of the
second service, whose pool lacks that connector, and discards it silently.
CONTROL=1 gives the second service 10.0.0.0/16.
"""

import socket
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread

CALLEE, REQUEST_COUNT = get_lan_address(2), 3
FLOWS = {
    "TCP": (socket.SOCK_STREAM, 7000),
    "real-time UDP": (socket.SOCK_DGRAM, 15000),
    "SIP": (socket.SOCK_DGRAM, 5060),
}
SERVICES = f"""
[[service]]
name = "cards"
connectors = ["connector-1"]
prefixes = ["10.0.5.0/24"]

[[service]]
name = "datacentre"
connectors = ["connector-2"]
prefixes = ["{"10.0.0.0/16" if IS_CONTROL else "10.0.0.0/8"}"]

[[segment]]
name = "phones"

[[access]]
action = "allow"
from = ["phones"]
to = ["phones"]

"""


def answer_requests(server):
    while True:
        server.sendto(*server.recvfrom(999))


build_topology(
    shop_count=2, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
policy = Path(RUN_DIRECTORY, "d/policy.toml")
text = policy.read_text()
policy.write_text(text[: text.index("[[service]]")] + SERVICES + text[text.index("[[rule]]") :])
assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
launch_cluster()
flow = f"--from {get_lan_address(1)} --to {CALLEE}:5060 --protocol udp"
assert run_operator_command(f"explain {flow}")[0] == 0, "set-up failed: denied"
counts = {}
for name, (kind, port) in FLOWS.items():
    if kind == socket.SOCK_STREAM:
        start_echo_server("lan-2", (CALLEE, port))
    else:
        start_socket_thread(answer_requests, open_socket("lan-2", bind=(CALLEE, port)))
    answers = (is_echoed("lan-1", (CALLEE, port), kind, timeout=3) for _ in range(REQUEST_COUNT))
    counts[name] = sum(answers)
report_verdict(min(counts.values()) >= 2, f"answers to {REQUEST_COUNT} requests each: {counts}")
