"""A link rule's `prefer` does not order the links of the brief's own shop.

Trigger: a shop has fiber with an RTT of 20 ms and LTE with 60 ms, both unmetered and idle. The
operator pushes `prefer = ["lte", "fiber"]` for payments. CONTROL=1 pushes `deny = ["fiber"]`.
Expected: payments take LTE, as `explain` says, so their round trip is at least 60 ms.
Failure: they stay on fiber.
"""

import re
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_echo_server

PAYMENT_ADDRESS = (SERVER_ADDRESS, 8583)
LINK_KEY = 'deny = ["fiber"]' if IS_CONTROL else 'prefer = ["lte", "fiber"]'


def measure_rtt_ms(client):
    start_time = time.time()
    client.sendall(b"x")
    assert client.recv(1)
    return (time.time() - start_time) * 1e3


build_topology(shop_count=1, hub_count=2, connector_count=1, has_etcd=False, connector_workers=1)
launch_cluster()
start_echo_server("app", PAYMENT_ADDRESS)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
    file.write(f'\n[[link_rule]]\nclasses = ["payment"]\n{LINK_KEY}\n')
assert run_operator_command("policy push policy.toml")[0] == 0
assert run_operator_command("policy status --wait 10s")[0] == 0
explanation = run_operator_command(
    f"explain --from {get_lan_address(1)} --to {SERVER_ADDRESS}:8583"
)[1]
links = re.search(r"links: +(.*)", explanation)[1]
client = open_socket("lan-1", socket.SOCK_STREAM, timeout=5)
client.connect(PAYMENT_ADDRESS)
end_time, rtts_ms = time.time() + get_option("WAIT_S", 15), []
while time.time() < end_time:
    rtts_ms.append(measure_rtt_ms(client))
    time.sleep(0.1)
median_ms = sorted(rtts_ms[-30:])[15]
report_verdict(
    median_ms >= 58, f'explain says "{links}"; the median round trip is {median_ms:.0f} ms'
)
