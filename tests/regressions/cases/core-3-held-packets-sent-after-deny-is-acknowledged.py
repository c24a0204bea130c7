"""A connector sends routed packets that the version it has acknowledged denies.

Trigger: a shop's uplink fails for under 2 s. Meanwhile a server sends UDP datagrams to a device
of the shop, and the operator then pushes a rule that denies them. The connector acknowledges
that version. The uplink returns afterwards. CONTROL=1 sends the datagrams after the
acknowledgement.
Expected: the device receives no datagram after the connector's acknowledgement.
Failure: the connector sends the datagrams that it has held, and the device receives them.
"""

import contextlib
import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, sleep_until, wait_until
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.nodes import set_node_cut
from harness.sockets import open_socket, start_socket_thread

DEVICE_ADDRESS = (get_lan_address(1), 9100)
CALLEE_ADDRESS = (get_lan_address(1), 16000)
DATAGRAM_COUNT = 20
DENY_RULE = '\n[[access]]\naction = "deny"\nprotocol = "udp"\nports = [9100]\n'


def is_acknowledged(gateway, version):
    """Returns whether the flow log of gateway has the acknowledgement of version."""
    lines = Path(f"{RUN_DIRECTORY}/{gateway}.flow").read_text().split("\n")[:-1]
    events = [json.loads(line) for line in lines]
    return any(it["event"] == "policy_acknowledged" and it["version"] == version for it in events)


def send_datagrams(server):
    for _ in range(DATAGRAM_COUNT):
        server.sendto(b"print job", DEVICE_ADDRESS)


def send_voice(caller):
    while caller.sendto(bytes(160), CALLEE_ADDRESS):
        time.sleep(0.02)


def count_datagrams(device):
    """Reads until the socket's timeout, and returns the number of datagrams."""
    datagram_count = 0
    with contextlib.suppress(TimeoutError):
        while device.recv(100):
            datagram_count += 1
    return datagram_count


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, connector_workers=1
)
with Path(f"{RUN_DIRECTORY}/d/deny.toml").open("w") as file:
    file.write(Path(f"{RUN_DIRECTORY}/d/policy.toml").read_text() + DENY_RULE)
launch_cluster()
server, device = open_socket("app"), open_socket("lan-1", bind=DEVICE_ADDRESS, timeout=1)
send_datagrams(server)
assert count_datagrams(device) == DATAGRAM_COUNT, "set-up failed: version 1 carries no datagram"
# A call keeps the path busy, so that the connector learns of the outage within 0.6 s.
callee = open_socket("lan-1", bind=CALLEE_ADDRESS)
start_socket_thread(send_voice, open_socket("app"))
time.sleep(1)

fault_time = time.time()
set_node_cut("shop-1", "wan0")
sleep_until(fault_time + 0.9)
if not IS_CONTROL:
    send_datagrams(server)
assert run_operator_command("policy push deny.toml")[0] == 0
assert wait_until(lambda: is_acknowledged("connector-1", 2), 5) is not None
if IS_CONTROL:
    send_datagrams(server)
outage_s = time.time() - fault_time
assert outage_s < 2.2, f"set-up failed: the push ended {outage_s:.1f} s into the outage"
set_node_cut("shop-1", False)
device.settimeout(3)
datagram_count = count_datagrams(device)
report_verdict(
    datagram_count == 0,
    f"{datagram_count} of {DATAGRAM_COUNT} denied datagrams were delivered "
    f"after the connector's acknowledgement (outage of {outage_s:.1f} s)",
)
