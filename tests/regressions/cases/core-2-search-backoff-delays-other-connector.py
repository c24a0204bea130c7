"""While one connector is down, the search for a hub that reaches another one waits for the first
one's backoff, which grows to 120 s.

Trigger: the only connector of the service "stock" loses its network, while the shop has an open
connection to it. 22 s later, the shop's two hubs lose the connector of the payments. The third
hub reaches that connector all the time. CONTROL=1 leaves the connector of "stock" running.
Expected: the payment connection resumes within 3 s through the third hub.
Failure: the shop dials the third hub only in the next pass of the first search.
"""

import itertools
import re
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict, wait_until
from harness.cluster import (
    build_topology,
    get_status,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
)
from harness.nodes import run_shell, set_node_cut
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_echo_server, start_socket_thread

STOCK_ADDRESS = ("10.0.5.8", 8590)
SERVICES = """connectors = ["connector-1"]
prefixes = ["10.0.0.0/16"]

[[service]]
name = "stock"
connectors = ["connector-2"]
prefixes = ["10.0.5.8"]

[[service]]
name = "other"
connectors = ["connector-3"]
prefixes = ["10.0.6.0/24"]
"""


def block_legs(connector, hubs):
    """Drops the packets between connector and each of hubs, in both directions."""
    rules = ["add table ip legs", "add chain ip legs f {type filter hook forward priority 0;}"]
    for hub in hubs:
        ends = f"172.21.{connector[-1]}.1", f"172.20.{hub[-1]}.1"
        for source, destination in ends, ends[::-1]:
            rules.append(f"add rule ip legs f ip saddr {source} ip daddr {destination} drop")
    run_shell("net", f"nft '{'; '.join(rules)}'")


def exchange_messages(client, response_times):
    """Sends a request every 50 ms, and records the time of each response."""
    while client.send(b"x") and client.recv(1):
        response_times.append(time.time())
        time.sleep(0.05)


build_topology(
    shop_count=1, hub_count=3, connector_count=3, has_etcd=False, has_lte=False, connector_workers=1
)
policy = Path(f"{RUN_DIRECTORY}/d/policy.toml").read_text()
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("w") as file:
    file.write(re.sub(r"connectors = .*\nprefixes = .*\n", SERVICES, policy))
assert run_operator_command("policy push policy.toml")[0] == 0
# The answers of each server return through the connector of its service.
route_to_connectors([1])
run_shell(
    "rt", "ip route add 10.128.0.0/10 via 10.0.12.2 table 8; ip rule add from 10.0.5.8 table 8"
)
run_shell("app", "ip addr add 10.0.5.8/24 dev eth0")
launch_cluster()
start_echo_server("app", STOCK_ADDRESS)
stock_client, payment_client = (open_socket("lan-1", socket.SOCK_STREAM) for _ in range(2))
stock_client.connect(STOCK_ADDRESS)
payment_client.connect((SERVER_ADDRESS, 8590))
response_times = []
start_socket_thread(exchange_messages, payment_client, response_times)
time.sleep(2)
first_hubs = [tunnel["peer"] for tunnel in get_status("shop-1")["workers"][0]["tunnels"]]
assert len(first_hubs) == 2, f"set-up failed: tunnels with {first_hubs}"

if not IS_CONTROL:
    set_node_cut("connector-2")
time.sleep(get_option("OUTAGE_S", 22))
fault_time = time.time()
block_legs("connector-1", first_hubs)
wait_until(lambda: response_times[-1] > fault_time + 1, get_option("WAIT_S", 20))
times = [fault_time, *(it for it in response_times if it > fault_time), time.time()]
stall_s = max(later - earlier for earlier, later in itertools.pairwise(times))
report_verdict(stall_s <= 3, f"the payment connection stalled for {stall_s:.2f} s")
