"""A shop does not search for a hub if only routed traffic needs the lost connector.

Trigger: four hubs, and two services with one connector each. The second service's connector
loses the shop's active and standby hub, and still reaches the two other hubs. A device sends
DNS queries to that service.
CONTROL=1 also keeps a TCP connection to that service open.
Expected: the shop finds a hub that reaches the connector, and queries are answered again within
3 s.
Failure: the shop dials no other hub, and every query fails.
"""

import atexit
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    get_status,
    kill_gateway,
    launch_cluster,
    run_operator_command,
)
from harness.nodes import run_shell
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread

FAULT_SECONDS, RESOLVER = 20, "10.0.5.8"
DNS_SERVICE = (
    f'\n[[service]]\nname = "dns"\nconnectors = ["connector-2"]\nprefixes = ["{RESOLVER}"]\n'
)


def answer_queries(server):
    while True:
        server.sendto(*server.recvfrom(999))


build_topology(
    shop_count=1, hub_count=4, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
run_shell("app", f"ip addr add {RESOLVER}/24 dev eth0")
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("r+") as file:
    text = file.read().replace(', "connector-2"]', "]")
    file.seek(0)
    file.write(text + DNS_SERVICE)
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster()
start_socket_thread(answer_queries, open_socket("app", bind=(RESOLVER, 53)))
start_echo_server("app", (RESOLVER, 2222))
assert wait_until(lambda: len(get_status("shop-1")["workers"][0]["tunnels"]) == 2, 15) is not None
assert is_echoed("lan-1", (RESOLVER, 53), socket.SOCK_DGRAM), (
    "set-up failed: no answer before the fault"
)
connection = open_socket("lan-1", socket.SOCK_STREAM)
if IS_CONTROL:
    connection.connect((RESOLVER, 2222))
for tunnel in get_status("shop-1")["workers"][0]["tunnels"]:
    hub = f"172.20.{tunnel['peer'][-1]}.1"
    run_shell(
        "net",
        f"ip rule add from 172.21.2.1 to {hub} blackhole; ip rule add from {hub} to 172.21.2.1"
        " blackhole",
    )
time.sleep(3)
results, ends_at = [], time.time() + FAULT_SECONDS
while time.time() < ends_at:
    results.append(is_echoed("lan-1", (RESOLVER, 53), socket.SOCK_DGRAM))
    time.sleep(0.5)
hub_count = len(get_status("shop-1")["workers"][0]["tunnels"])
report_verdict(
    all(results),
    f"{results.count(False)} of {len(results)} queries failed from 3 to {3 + FAULT_SECONDS} s after"
    f" the fault; tunnels to {hub_count} hubs",
)
