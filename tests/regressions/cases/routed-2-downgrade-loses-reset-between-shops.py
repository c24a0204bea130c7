"""A reset between two shops arrives, also if a connector is downgraded just then.

Trigger: connector-2 runs the latest release. Devices in a shop of connector-1 each send a request
to a server in a shop of connector-2 and abort, one every 50 ms. After the last, connector-1
returns to that release.
Expected: the server gets every reset.
Failure: the resets of the last second are pending at the handover. The successor sends them before
it has a tunnel to connector-2, and drops them.
CONTROL=1 reloads connector-1 with the tested binary.
"""

import os
import socket
import struct
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    PROCESS_IDS,
    SHOP_NUMBERS,
    build_topology,
    find_preferred_connector,
    get_lan_address,
    launch_cluster,
    launch_gateway,
    run_operator_command,
)
from harness.nodes import is_alive
from harness.sockets import is_echoed, open_socket, start_echo_server, start_thread

ACCESS_RULE = (
    '\n[[segment]]\nname = "lan"\n\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n'
)
OLD_BINARY, CONNECTION_COUNT = os.environ["LATEST_RELEASE_BINARY"], 10
RESET_SERVERS = []


def replace_connector(name, binary):
    old_process_id = PROCESS_IDS[name]
    launch_gateway(name, "--take-over", binary=binary)
    wait_s = wait_until(lambda: not is_alive(old_process_id), 30)
    assert wait_s is not None, "set-up failed: no handover"


def wait_for_reset(server):
    try:
        while server.recv(100):
            pass
    except ConnectionResetError:
        RESET_SERVERS.append(server)


build_topology(
    shop_count=2,
    hub_count=2,
    connector_count=2,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    min_preferred_connectors=2,
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULE)
assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
launch_cluster(settling_time_s=4)
source, destination = sorted(SHOP_NUMBERS, key=find_preferred_connector)
replace_connector("connector-2", OLD_BINARY)
time.sleep(3)
echo_endpoint, address = ((get_lan_address(destination), port) for port in (7000, 7001))
start_echo_server(f"lan-{destination}", echo_endpoint)
wait_s = wait_until(lambda: is_echoed(f"lan-{source}", echo_endpoint), 30)
assert wait_s is not None, "set-up failed: no connection between the shops"
listener = open_socket(f"lan-{destination}", socket.SOCK_STREAM, address, timeout=20)
listener.listen()
clients = [
    open_socket(f"lan-{source}", socket.SOCK_STREAM, timeout=20) for _ in range(CONNECTION_COUNT)
]
for client in clients:
    client.connect(address)
    start_thread(wait_for_reset, listener.accept()[0])
for client in clients:
    time.sleep(0.05)
    client.send(b"request")
    client.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    client.close()
replace_connector("connector-1", BINARY if IS_CONTROL else OLD_BINARY)
wait_until(lambda: len(RESET_SERVERS) == CONNECTION_COUNT, 8)
report_verdict(
    len(RESET_SERVERS) == CONNECTION_COUNT,
    f"{len(RESET_SERVERS)} of {CONNECTION_COUNT} resets arrive within 8 s",
)
