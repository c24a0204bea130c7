"""After a restart of a shop, the connector sends payload on an uplink that the policy has removed.

Trigger: the policy has replaced the file's satellite uplink by a fiber, and a link rule also
denies the satellite to every class. The shop has acknowledged that. It is then restarted, and a
client begins a download at once.
Expected: the satellite "carries only control messages".
Failure: a part of the download crosses the satellite.
CONTROL=1 leaves the restart out.
"""

import contextlib
import json
import socket
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import connect_nodes, run_shell, start_process
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

MAX_CONTROL_BYTES = 50_000
POLICY = """
[[uplink]]
name = "wan0"
enabled = false

[[uplink]]
name = "wan1"
kind = "fiber"
interface = "wan1"

[[link_rule]]
deny = ["satellite"]
"""


def count_received_bytes(name):
    return json.loads(run_shell("shop", f"ip -json -stats link show {name}"))[0]["stats64"]["rx"][
        "bytes"
    ]


def serve_downloads(listener):
    while True:
        with contextlib.suppress(OSError), listener.accept()[0] as server:
            for _ in range(150):
                server.sendall(bytes(20_000))
                time.sleep(0.02)


def receive_download():
    with contextlib.suppress(OSError), open_socket("lan", socket.SOCK_STREAM, timeout=5) as client:
        client.connect((SERVER_ADDRESS, 25000))
        while client.recv(65536):
            pass
        return True


build_single_shop(
    "--hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 --uplink satellite=wan0"
)
connect_nodes("shop", "wan1", "172.22.1.2", "net", "shop1", "172.22.1.254", metric=2)
processes = start_single_shop()
wait_until_connected()
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(POLICY)
run_shell("hub", f"cd d; '{BINARY}' policy push policy.toml")
time.sleep(3)
assert (
    wait_until(
        lambda: "lagging:" not in run_shell("hub", f"cd d; '{BINARY}' policy status || true"), 40
    )
    is not None
), "set-up failed"

listener = open_socket("app", socket.SOCK_STREAM, (SERVER_ADDRESS, 25000))
listener.listen()
start_socket_thread(serve_downloads, listener)
time.sleep(1)
satellite_bytes = -count_received_bytes("wan0")
if not IS_CONTROL:
    processes["shop-1"].terminate()
    processes["shop-1"].wait()
    start_process("shop", BINARY, "shop", "--config", "d/shop-1/config.toml")
assert wait_until(receive_download, 20) is not None, "set-up failed: no download"
satellite_bytes += count_received_bytes("wan0")
report_verdict(
    satellite_bytes <= MAX_CONTROL_BYTES,
    f"{satellite_bytes} bytes arrived on the removed and denied satellite",
)
