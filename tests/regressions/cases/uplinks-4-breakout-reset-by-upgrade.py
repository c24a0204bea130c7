""" "an upgrade keeps connections", but it resets the guests' connections on the slower uplink.

Trigger: `nestgate upgrade` on a shop whose guests use LTE beside a working fiber, (a) because
the rule prefers LTE, (b) because the connection was opened during an outage of the fiber.
Expected: the connections survive.
Failure: ECONNRESET in both cases, because the new process sends the flows through the fiber.
CONTROL=1 leaves the upgrades out.
"""

import atexit
import json
import select
import socket
import time
from pathlib import Path

from harness.case import (
    BINARY,
    IS_CONTROL,
    RUN_DIRECTORY,
    get_error_name,
    kill_children,
    report_verdict,
)
from harness.cluster import run_operator_command
from harness.nodes import add_node, connect_nodes, run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    add_delayed_uplink,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_echo_server, start_socket_thread

INTERNET = ("198.20.0.1", 443)
BREAKOUT_POLICY = """
[[segment]]
name = "guests"
hosts = ["2-63"]

[[breakout]]
from = ["guests"]
links = %s
prefixes = ["198.20.0.0/24"]
"""


def start_deployment(links):
    """A shop with fiber (20 ms) and LTE (60 ms), whose guests may use `links`. Returns the
    gateways.
    """
    for node in ["lan", "shop", "net", "hub", "dc", "app", "web"]:
        add_node(node)
    atexit.register(kill_children)
    connect_nodes("lan", "eth0", LAN_ADDRESS, "shop", "lan0", "10.128.0.1")
    connect_nodes("hub", "eth0", "192.0.2.1", "net", "hub0", "192.0.2.254")
    connect_nodes("dc", "eth0", "203.0.113.1", "net", "dc0", "203.0.113.254")
    connect_nodes("app", "eth0", SERVER_ADDRESS, "dc", "app0", "10.0.5.1")
    connect_nodes("web", "eth0", INTERNET[0], "net", "web0", "198.20.0.254")
    add_delayed_uplink(0, 10)
    add_delayed_uplink(1, 30)
    run_shell(
        "hub",
        f"'{BINARY}' init d --hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 "
        "--uplink fiber=wan0 --uplink lte=wan1 --lan lan0 2>&1",
    )
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
        policy.write(BREAKOUT_POLICY % json.dumps(links))
    assert run_operator_command("policy push policy.toml", "hub")[0] == 0
    processes = start_single_shop()
    wait_until_connected()
    start_echo_server("web", INTERNET)
    return processes


def open_guest_connection():
    client = open_socket("lan", socket.SOCK_STREAM, timeout=3)
    client.connect(INTERNET)
    return client


def exchange_messages(client, seconds):
    """Exchanges a message every 10 ms. Returns the first error's name, or None."""
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    deadline = time.monotonic() + seconds
    try:
        while time.monotonic() < deadline:
            client.send(bytes(100))
            time.sleep(0.01)
            if select.select([client], [], [], 0)[0]:
                client.recv(65536)
        client.send(b"end")
        while not client.recv(65536).endswith(b"end"):
            pass
    except OSError as error:
        return get_error_name(error)


def check_upgrade(client):
    assert exchange_messages(client, 3) is None, (
        "set-up failed: the connection broke before the upgrade"
    )
    if not IS_CONTROL:
        start_socket_thread(run_operator_command, "upgrade --config shop-1/config.toml", "shop")
    return exchange_messages(client, 4)


start_deployment(["lte", "fiber"])
preferred_error = check_upgrade(open_guest_connection())

run_shell("hub", """sed -i 's/\\["lte", "fiber"\\]/["fiber", "lte"]/' d/policy.toml""")
assert run_operator_command("policy push policy.toml", "hub")[0] == 0
time.sleep(2)
run_shell("net", "ip route add blackhole 172.22.0.2")
time.sleep(3)
client = open_guest_connection()
run_shell("net", "ip route del blackhole 172.22.0.2")
moved_error = check_upgrade(client)
report_verdict(
    not preferred_error and not moved_error,
    f"error after the upgrade with LTE preferred: {preferred_error}; after an outage of the fiber:"
    f" {moved_error}",
)
