"""`acknowledged_bytes` of the flow log are in the far host's receive queue, even if the connector
is then killed.

Trigger: an access rule allows TCP between two shops. A device of shop-1 sends 200,000 bytes to
a device of shop-2 while shop-2's uplink is down. The connector is then killed and restarted,
and the uplink returns.
Expected: the receiver has at least the bytes that shop-1's flow log counts as acknowledged.
Failure: shop-1 logs all 200,000 bytes as acknowledged while shop-2 is offline, and the receiver
never gets them.
CONTROL=1 sends the bytes to a server in the data centre instead, while that server's link is
down.
"""

import contextlib
import json
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    build_topology,
    get_lan_address,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    run_operator_command,
)
from harness.nodes import set_node_cut
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket

PORT, PREFIX_LENGTH, LENGTH = 9100, 1000, 200_000
ACCESS_RULE = f"""
[[segment]]
name = "devices"

[[access]]
name = "between shops"
action = "allow"
from = ["devices"]
to = ["devices"]
ports = [{PORT}]
"""


def get_acknowledged_bytes(source_port):
    records = [
        json.loads(line)
        for line in Path(f"{RUN_DIRECTORY}/shop-1.flow").read_text().splitlines(True)
    ]
    flows = [
        it
        for it in records
        if it["event"] == "flow"
        and f"{get_lan_address(1)}:{source_port}" in json.dumps(it["tuple"])
    ]
    return max((it["acknowledged_bytes"] for it in flows), default=0)


def count_received_bytes(connection):
    byte_count = 0
    connection.settimeout(8)
    with contextlib.suppress(OSError):
        while data := connection.recv(1 << 16):
            byte_count += len(data)
    return byte_count


build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULE)
exit_code, output = run_operator_command("policy push policy.toml")
assert exit_code == 0, output
launch_cluster()

receiver_node, receiver_address = (
    ("app", SERVER_ADDRESS) if IS_CONTROL else ("lan-2", get_lan_address(2))
)
failing_node, failing_interface = ("app", "eth0") if IS_CONTROL else ("shop-2", "wan0")
listener = open_socket(receiver_node, socket.SOCK_STREAM, (receiver_address, PORT), timeout=5)
listener.listen(1)
sender = open_socket("lan-1", socket.SOCK_STREAM, timeout=5)
sender.connect((receiver_address, PORT))
source_port = sender.getsockname()[1]
receiver = listener.accept()[0]
sender.sendall(bytes(PREFIX_LENGTH))
assert len(receiver.recv(PREFIX_LENGTH, socket.MSG_WAITALL)) == PREFIX_LENGTH
assert wait_until(lambda: get_acknowledged_bytes(source_port) == PREFIX_LENGTH, 5) is not None, (
    "delivered bytes are not acknowledged"
)

set_node_cut(failing_node, failing_interface)
sender.sendall(bytes(LENGTH))
time.sleep(3)
acknowledged_bytes = get_acknowledged_bytes(source_port) - PREFIX_LENGTH
kill_gateway("connector-1")
launch_gateway("connector-1")
set_node_cut(failing_node, False)

received_bytes = count_received_bytes(receiver)
report_verdict(
    received_bytes >= acknowledged_bytes,
    f"shop-1 logged {acknowledged_bytes} bytes as acknowledged, and the receiver got"
    f" {received_bytes}",
)
