"""A connection between two shops ends when one of its connectors exits, also after both FINs.

Trigger: two shops use different connectors. The server shuts down its side, and its shop loses its
uplink. The client then sends and closes, so that its connector waits for the other shop's
acknowledgement. The server's connector is killed. In a second round it is also started again at
once. CONTROL=1 restores the uplink instead.
Expected: the client's flow ends within seconds, and its bytes do not count as acknowledged.
Failure: nothing answers the queries of the client's connector, and the flow stays for 15 minutes.
"""

import json
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology,
    find_preferred_connector,
    get_lan_address,
    get_status,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    run_operator_command,
)
from harness.nodes import set_node_cut
from harness.sockets import is_echoed, open_socket, start_echo_server

ACCESS_RULE = (
    '\n[[segment]]\nname = "lan"\n\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n'
)
MESSAGE, TIMEOUT_S = bytes(100), 15


def find_closed_flow(shop, port):
    lines = Path(RUN_DIRECTORY, f"shop-{shop}.flow").read_text().split("\n")[:-1]
    flows = (json.loads(line) for line in lines if f':{port}"' in line)
    return next((flow for flow in flows if flow.get("end")), None)


def has_session(shop):
    sessions = (it for worker in get_status(connector)["workers"] for it in worker["sessions"])
    return any(it["peer"] == f"shop-{shop}" and it["connected"] for it in sessions)


def measure_end(port, is_restarted):
    """Returns the seconds until the client's flow has ended, and its acknowledged bytes."""
    address = (get_lan_address(destination), port)
    listener = open_socket(f"lan-{destination}", socket.SOCK_STREAM, address, timeout=10)
    listener.listen()
    client = open_socket(f"lan-{source}", socket.SOCK_STREAM, timeout=10)
    client.connect(address)
    server = listener.accept()[0]
    server.shutdown(socket.SHUT_WR)
    assert client.recv(1) == b""
    time.sleep(1)
    set_node_cut(f"shop-{destination}", "wan0")
    client.sendall(MESSAGE)
    client.close()
    time.sleep(1)
    if IS_CONTROL:
        set_node_cut(f"shop-{destination}", False)
    else:
        kill_gateway(connector)
        if is_restarted:
            launch_gateway(connector)
    delay_s = wait_until(lambda: find_closed_flow(source, port), TIMEOUT_S)
    if not IS_CONTROL:
        set_node_cut(f"shop-{destination}", False)
    return delay_s, (find_closed_flow(source, port) or {}).get("acknowledged_bytes")


build_topology(
    shop_count=12,
    hub_count=2,
    connector_count=2,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    min_preferred_connectors=2,
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as file:
    file.write(ACCESS_RULE)
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster(settling_time_s=4)
shops = {find_preferred_connector(shop): shop for shop in SHOP_NUMBERS}
assert len(shops) == 2, "set-up failed: all shops prefer one connector"
source, destination, connector = shops[1], shops[2], "connector-2"
results = [measure_end(7001, is_restarted=True)]
echo_endpoint = (get_lan_address(destination), 7000)
start_echo_server(f"lan-{destination}", echo_endpoint)
assert wait_until(lambda: is_echoed(f"lan-{source}", echo_endpoint), 20) is not None
assert wait_until(lambda: has_session(destination), 20) is not None
time.sleep(4)
results.append(measure_end(7002, is_restarted=False))
expected_length = len(MESSAGE) if IS_CONTROL else 0
report_verdict(
    all(delay_s is not None and length == expected_length for delay_s, length in results),
    f"(seconds until the end, acknowledged bytes) with and without a restart: {results}",
)
