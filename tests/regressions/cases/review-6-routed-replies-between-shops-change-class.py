"""Routed replies between two shops have the opener's class, also if a service covers them (POL-6).

Trigger: the service is 10.0.0.0/8. A rule with opened_by = "shop" makes UDP to port 7000 voice with
realtime = false, like SIP. A link rule keeps bulk off the only uplink. Shop 1 sends to shop 2.
Expected: the replies are voice, as `explain` says, and arrive.
Failure: shop 2 takes the flow for one from the service, and its replies are bulk, without a link.
CONTROL=1 keeps the service at 10.0.0.0/16.
"""

import socket
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.sockets import is_echoed, open_socket, start_socket_thread

CALLEE, REQUEST_COUNT = (get_lan_address(2), 7000), 3
RULES = """
[[segment]]
name = "phones"

[[access]]
action = "allow"
from = ["phones"]
to = ["phones"]

[[rule]]
protocol = "udp"
ports = [7000]
opened_by = "shop"
class = "voice"
realtime = false

[[link_rule]]
classes = ["bulk"]
deny = ["fiber"]
"""


def answer_requests(server):
    while True:
        server.sendto(*server.recvfrom(999))


build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
policy = Path(RUN_DIRECTORY, "d/policy.toml")
prefix = "10.0.0.0/16" if IS_CONTROL else "10.0.0.0/8"
policy.write_text(policy.read_text().replace("10.0.0.0/16", prefix) + RULES)
assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
assert run_operator_command("policy status --wait 10s")[0] == 0, "set-up failed: no version"
flow = f"--from {get_lan_address(1)} --to {CALLEE[0]}:{CALLEE[1]} --protocol udp"
assert "voice" in run_operator_command(f"explain {flow}")[1], "set-up failed: not voice"
start_socket_thread(answer_requests, open_socket("lan-2", bind=CALLEE))
count = sum(is_echoed("lan-1", CALLEE, socket.SOCK_DGRAM, timeout=3) for _ in range(REQUEST_COUNT))
report_verdict(count == REQUEST_COUNT, f"{count} of {REQUEST_COUNT} replies arrive")
