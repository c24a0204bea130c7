"""Each routed reply between shops has its flow's class, also after a burst of new flows (POL-6).

Trigger: a rule makes UDP to port 7000 voice with realtime = false, for the caller's group. A link
rule keeps bulk off the only uplink. The caller sends 200 requests, each from a new port, in 0.4 s.
Expected: all replies are voice, as `explain` says, and arrive.
Failure: the connector's rate limit omits the openings of about 90 flows. Their replies are bulk.
CONTROL=1 spreads the requests over 4 s.
"""

import contextlib
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    build_topology,
    get_lan_address,
    launch_cluster,
    run_operator_command,
)
from harness.sockets import is_echoed, open_socket, start_socket_thread

CALLEE, REQUEST_COUNT = (get_lan_address(2), 7000), 200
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
groups = ["kiosk"]
class = "voice"
realtime = false

[[link_rule]]
classes = ["bulk"]
deny = ["fiber"]
"""


def answer_requests(server):
    while True:
        with contextlib.suppress(OSError):
            server.sendto(*server.recvfrom(999))


def has_reply(client):
    with contextlib.suppress(OSError):
        return bool(client.recv(999))
    return False


def is_new_flow_answered():
    return is_echoed("lan-1", CALLEE, socket.SOCK_DGRAM)


build_topology(shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False)
inventory, policy = Path(RUN_DIRECTORY, "d/shops.csv"), Path(RUN_DIRECTORY, "d/policy.toml")
inventory.write_text(inventory.read_text().replace("shop-1,default", "shop-1,kiosk"))
assert run_operator_command("shops import shops.csv")[0] == 0, "set-up failed: no import"
launch_cluster()
policy.write_text(policy.read_text() + RULES)
assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
assert run_operator_command("policy status --wait 10s")[0] == 0, "set-up failed: no version"
flow = f"--from {get_lan_address(1)} --to {CALLEE[0]}:{CALLEE[1]} --protocol udp"
assert "voice" in run_operator_command(f"explain {flow}")[1], "set-up failed: not voice"
start_socket_thread(answer_requests, open_socket("lan-2", bind=CALLEE))
assert wait_until(is_new_flow_answered, 10) is not None, "set-up failed: no reply"
callers = [open_socket("lan-1", timeout=0.001) for _ in range(REQUEST_COUNT)]
for caller in callers:
    caller.sendto(b"request", CALLEE)
    time.sleep(0.02 if IS_CONTROL else 0.002)
time.sleep(4)
count = sum(map(has_reply, callers))
report_verdict(count >= REQUEST_COUNT - 5, f"{count} of {REQUEST_COUNT} replies arrive")
