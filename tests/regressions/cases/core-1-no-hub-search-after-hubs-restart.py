"""A shop does not search for a hub if its two hubs have no report on the connector.

Trigger: a connector cannot reach the shop's first two hubs. The shop finds the third hub, and
its connection continues. The operator then restarts the first two hubs, one at a time, while
the partition lasts. Later the third hub crashes; a fourth hub reaches the connector all the
time.
CONTROL=1 leaves out the restarts.
Expected: the connection resumes within 3 s through the fourth hub.
Failure: the shop dials no further hub. The connection stalls, and is reset after 30 s.
"""

import itertools
import os
import signal
import socket
import time

from harness.case import IS_CONTROL, get_error_name, get_option, report_verdict
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    get_status,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
    signal_gateway,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_thread


def list_hubs():
    """Returns the hubs with which shop-1 has a tunnel, the active one first."""
    tunnels = get_status("shop-1")["workers"][0]["tunnels"]
    return [it["peer"] for it in sorted(tunnels, key=lambda it: not it["active"])]


def block_legs(connector, hubs):
    """Drops the packets between connector and each of hubs, in both directions."""
    rules = ["add table ip legs", "add chain ip legs f {type filter hook forward priority 0;}"]
    for hub in hubs:
        ends = f"172.21.{connector[-1]}.1", f"172.20.{hub[-1]}.1"
        for source, destination in ends, ends[::-1]:
            rules.append(f"add rule ip legs f ip saddr {source} ip daddr {destination} drop")
    run_shell("net", f"nft '{'; '.join(rules)}'")


def exchange_messages(client, response_times, errors):
    """Sends a request every 50 ms, and records the time of each response."""
    try:
        while True:
            client.sendall(b"x")
            assert client.recv(1)
            response_times.append(time.time())
            time.sleep(0.05)
    except OSError as error:
        errors.append(get_error_name(error))


build_topology(
    shop_count=1, hub_count=4, connector_count=2, has_etcd=False, has_lte=False, connector_workers=1
)
launch_cluster()
time.sleep(3)
client = open_socket("lan-1", socket.SOCK_STREAM)
client.connect((SERVER_ADDRESS, 8590))
response_times, errors = [], []
start_thread(exchange_messages, client, response_times, errors)
time.sleep(1)
sessions = get_status("shop-1")["workers"][0]["sessions"]
connector = max(sessions, key=lambda session: session["flow_count"])["peer"]
route_to_connectors([int(connector[-1])])

first_hubs = list_hubs()
assert len(first_hubs) == 2, f"set-up failed: tunnels with {first_hubs}"
block_legs(connector, first_hubs)
time.sleep(5)
for hub in [] if IS_CONTROL else first_hubs:
    signal_gateway(hub, signal.SIGTERM)
    os.waitpid(PROCESS_IDS[hub], 0)
    launch_gateway(hub)
    time.sleep(4)
time.sleep(5)
assert time.time() - response_times[-1] < 1, "set-up failed: the connection has not resumed"

crash_time = time.time()
kill_gateway(list_hubs()[0])
time.sleep(get_option("WAIT_S", 10))
times = [crash_time, *(it for it in response_times if it > crash_time), time.time()]
stall_s = max(later - earlier for earlier, later in itertools.pairwise(times))
report_verdict(
    stall_s <= 3 and not errors,
    f"stall of {stall_s:.2f} s after the crash; errors {errors}; tunnels with {list_hubs()}",
)
