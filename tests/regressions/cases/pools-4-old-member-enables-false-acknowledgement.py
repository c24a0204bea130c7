"""`acknowledged_bytes` of the flow log are in the far host's receive queue, even if the connector
is then killed.

Trigger: a pool of three in the middle of a rollout: one connector still runs the latest release.
A TCP connection between two shops uses only the other two connectors.
Its sender writes 200,000 bytes while the receiver's shop is offline, and the receiver's connector
is then paused for 5 s, and killed.
Expected: the receiver has at least the bytes that the sender's shop counts as acknowledged.
Failure: a second into the pause, the sender's connector acknowledges them all.
CONTROL=1 runs the tested binary on all.
"""

import contextlib
import json
import os
import signal
import socket
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology,
    find_preferred_connector,
    get_lan_address,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    run_operator_command,
    signal_gateway,
)
from harness.nodes import set_node_cut
from harness.sockets import open_socket

PORT, LENGTH = 9100, 200_000
ACCESS_RULE = (
    '\n[[segment]]\nname = "lan"\n\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n'
)


def get_acknowledged_bytes(shop):
    lines = Path(f"{RUN_DIRECTORY}/shop-{shop}.flow").read_text().splitlines()
    flows = [it for it in map(json.loads, lines) if it["event"] == "flow"]
    return max(it["acknowledged_bytes"] for it in flows if f":{PORT}" in it["tuple"]["destination"])


def count_received_bytes(connection):
    byte_count = 0
    connection.settimeout(8)
    with contextlib.suppress(OSError):
        while data := connection.recv(1 << 16):
            byte_count += len(data)
    return byte_count


build_topology(
    shop_count=10,
    hub_count=2,
    connector_count=3,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    min_preferred_connectors=2,
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULE)
exit_code, output = run_operator_command("policy push policy.toml")
assert exit_code == 0, output
launch_cluster()
shops = {find_preferred_connector(shop): shop for shop in SHOP_NUMBERS}
assert len(shops) > 1, "set-up failed: all shops prefer one connector"
first, second = list(shops)[:2]
second_name, old_name = f"connector-{second}", f"connector-{6 - first - second}"
kill_gateway(old_name)
launch_gateway(old_name, binary=BINARY if IS_CONTROL else os.environ["LATEST_RELEASE_BINARY"])
time.sleep(5)

address = get_lan_address(shops[second]), PORT
listener = open_socket(f"lan-{shops[second]}", socket.SOCK_STREAM, address, timeout=5)
listener.listen(1)
sender = open_socket(f"lan-{shops[first]}", socket.SOCK_STREAM, timeout=5)
sender.connect(address)
receiver = listener.accept()[0]

set_node_cut(f"shop-{shops[second]}", "wan0")
sender.sendall(bytes(LENGTH))
time.sleep(3)
acknowledged_before = get_acknowledged_bytes(shops[first])
signal_gateway(second_name, signal.SIGSTOP)
time.sleep(5)
acknowledged_bytes = get_acknowledged_bytes(shops[first])
kill_gateway(second_name)
launch_gateway(second_name)
set_node_cut(f"shop-{shops[second]}", False)
received_bytes = count_received_bytes(receiver)
report_verdict(
    received_bytes >= acknowledged_bytes,
    f"the sender's shop logged {acknowledged_before} bytes as acknowledged before the pause and"
    f" {acknowledged_bytes} in it, and the receiver got {received_bytes}",
)
