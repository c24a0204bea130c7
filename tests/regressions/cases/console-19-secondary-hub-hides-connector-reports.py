"""A connector's reports about a shop count, also if they go through the shop's secondary hub.

Trigger: two services have one connector each. A partition leaves each connector one hub, so the
shop uses a secondary hub for one of them. Its server connects to the shop three times a second,
and a staged candidate denies that.
Expected: the push rolls back and exits with 1.
Failure: the connector reports the denial to the secondary hub, which shows no health. The
candidate is promoted.
CONTROL=1 lets the server behind the active hub connect.
"""

import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    build_topology,
    drop_packets,
    get_active_hub,
    get_lan_address,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, open_stream, start_echo_server, start_thread

SERVERS, TILL = {1: SERVER_ADDRESS, 2: "10.0.5.8"}, (get_lan_address(1), 9100)
STOCK_SERVICE = (
    f'\n[[service]]\nname = "stock"\nconnectors = ["connector-2"]\nprefixes = ["{SERVERS[2]}"]\n'
)
results = []


def can_connect(source):
    with open_socket("app", socket.SOCK_STREAM, (source, 0), timeout=1) as client:
        return client.connect_ex(TILL) == 0


def connect_repeatedly(source):
    while True:
        results.append(can_connect(source))
        time.sleep(0.3)


build_topology(
    shop_count=1, hub_count=2, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1
)
run_shell("app", f"ip addr add {SERVERS[2]}/24 dev eth0")
route_to_connectors([1])
run_shell(
    "rt", f"ip rule add from {SERVERS[2]} table 7; ip route add 10.128.0.0/10 via 10.0.12.2 table 7"
)
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(policy.read_text().replace(', "connector-2"]', "]") + STOCK_SERVICE)
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster()
start_echo_server("lan-1", TILL)
for address in SERVERS.values():
    open_stream("lan-1", "app", (address, 8591))
# Hub N reaches only connector N.
legs = [(f"172.20.{hub}.1", f"172.21.{3 - hub}.1") for hub in (1, 2)]
drop_packets(*(f"ip saddr {a} ip daddr {b}" for leg in legs for a, b in (leg, leg[::-1])))
time.sleep(10)
active = int(get_active_hub("shop-1")[-1])
source = SERVERS[active if IS_CONTROL else 3 - active]
assert wait_until(lambda: can_connect(source), 10) is not None, "set-up failed: no connection"

start_thread(connect_repeatedly, source)
policy.write_text(policy.read_text() + f'[[access]]\naction = "deny"\nports = [{TILL[1]}]\n')
status, output = run_operator_command("policy push policy.toml --shop shop-1 --watch 15s")
denial_count = results.count(False)
assert denial_count > 0, "set-up failed: the candidate denies nothing"
report_verdict(
    status == 1,
    f"{denial_count} of {len(results)} connections failed in the watch;"
    f" status {status}, {output.splitlines()[-1]!r}",
)
