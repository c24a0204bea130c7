"""A shop without an open flow never looks for the hub that still reaches a service's connector.

Trigger: two services have one connector each, and there are three hubs. The shop's active and
standby hubs lose their legs to connector-1; the third hub keeps its leg. The shop has no open
TCP connection or call. CONTROL=1 keeps one open.
Expected: within 3 s the shop uses the third hub, so its SIP datagrams are answered and the data
centre can connect to it.
Failure: both fail for as long as the test waits, until a device in the shop happens to open a
TCP connection.
"""

import collections
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    get_lan_address,
    launch_cluster_on_slow_links,
    list_hubs,
    route_to_connectors,
    run_operator_command,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import (
    is_echoed,
    open_socket,
    open_stream,
    start_echo_server,
    start_socket_thread,
)


def echo_datagrams(server):
    while True:
        server.sendto(*server.recvfrom(2000))


build_topology_with_uplinks([[("fiber", 20, 10, False)]], hub_count=3, has_etcd=False)
policy = (
    Path(f"{RUN_DIRECTORY}/d/policy.toml")
    .read_text()
    .replace(
        'connectors = ["connector-1", "connector-2"]\nprefixes = ["10.0.0.0/16"]',
        'connectors = ["connector-1"]\nprefixes = ["10.0.5.0/24"]\n\n'
        '[[service]]\nname = "stock"\nconnectors = ["connector-2"]\nprefixes = ["10.0.6.0/24"]',
    )
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("w") as file:
    file.write(policy)
assert run_operator_command("policy push policy.toml")[0] == 0
route_to_connectors([1])
launch_cluster_on_slow_links()
start_echo_server("lan-1", (get_lan_address(1), 8583))
start_socket_thread(echo_datagrams, open_socket("app", bind=(SERVER_ADDRESS, 5060)))
probes = {
    "SIP from the shop": lambda: is_echoed("lan-1", (SERVER_ADDRESS, 5060), socket.SOCK_DGRAM),
    "TCP to the shop": lambda: is_echoed("app", (get_lan_address(1), 8583), timeout=2),
}
assert all(probe() for probe in probes.values()), "set-up failed"
if IS_CONTROL:
    open_stream("lan-1", "app", (SERVER_ADDRESS, 8583))
time.sleep(3)
legs = [(f"172.20.{hub[-1]}.1", "172.21.1.1") for hub in list_hubs(1)[:2]]
drop_packets(
    *[
        f"ip saddr {source} ip daddr {destination}"
        for leg in legs
        for source, destination in (leg, leg[::-1])
    ]
)
failure_counts = collections.Counter()
for _ in range(5):
    time.sleep(3)
    failure_counts.update(name for name, probe in probes.items() if not probe())
report_verdict(
    not failure_counts,
    f"failures of 5 probes each, from 3 s after the fault: {dict(failure_counts)}",
)
