"""Long after a shop's restart, the first connection through a connector's forward is reset.

Trigger: in a pool, a [[forward]] to a device runs on the connector that the shop does not
prefer. It is used once, and the shop is then drained and started. IDLE_TIME_S later, with every
gateway healthy, a client connects again. CONTROL=1 uses the forward of the shop's preferred
connector.
Expected: the request is answered.
Failure: the client is reset. Its next connection works.
"""

import socket
import time
from pathlib import Path

from harness.case import (
    IS_CONTROL,
    RUN_DIRECTORY,
    get_error_name,
    get_option,
    report_verdict,
    wait_until,
)
from harness.cluster import (
    build_topology,
    find_busiest_connector,
    get_lan_address,
    launch_cluster,
    launch_gateway,
    run_operator_command,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import is_echoed, open_socket, start_echo_server

IDLE_TIME_S = get_option("IDLE_TIME_S", 15)
FORWARD_PORT, DEVICE = 9001, (get_lan_address(1), 9100)
FORWARD = f"""
[[forward]]
transport = "tcp"
listen = "0.0.0.0:{FORWARD_PORT}"
destination = "{DEVICE[0]}:{DEVICE[1]}"
"""


def send_request(connector):
    with open_socket("app", socket.SOCK_STREAM, timeout=10) as client:
        try:
            client.connect((f"10.0.{10 + connector}.2", FORWARD_PORT))
            client.sendall(b"request")
            return "answered" if client.recv(100) else "EOF"
        except OSError as error:
            return get_error_name(error)


build_topology(shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False)
for number in 1, 2:
    with Path(f"{RUN_DIRECTORY}/d/connector-{number}/config.toml").open("a") as file:
        file.write(FORWARD)
start_echo_server("lan-1", DEVICE)
launch_cluster()
preferred = find_busiest_connector("shop-1")
connector = preferred if IS_CONTROL else 3 - preferred
assert send_request(connector) == "answered", "set-up failed: the forward does not work"
time.sleep(1)

assert run_operator_command("drain --config shop-1/config.toml", "shop-1")[0] == 0
launch_gateway("shop-1")
assert wait_until(lambda: is_echoed("lan-1", (SERVER_ADDRESS, 8590)), 10) is not None, (
    "the shop has not started"
)
time.sleep(IDLE_TIME_S)
outcomes = [send_request(connector) for _ in range(2)]
report_verdict(
    outcomes == ["answered"] * 2, f"{IDLE_TIME_S} s after the shop's restart: {outcomes}"
)
