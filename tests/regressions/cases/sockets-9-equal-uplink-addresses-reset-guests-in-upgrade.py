"""An upgrade keeps the guests' connections (BRK-5), whatever addresses the uplinks have.

Trigger: both modems give the shop 192.168.1.2. A guest has a connection on the second uplink,
which the rule prefers. The operator runs `nestgate upgrade` with an unchanged file.
Expected: the connection survives.
Failure: ECONNRESET. The first uplink takes the second's conntrack zone, as it has that address too.
CONTROL=1 gives the modems different subnets.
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
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_echo_server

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


def connect_modem(index, subnet):
    """Connects the shop's wan{index} to the router through a modem that translates addresses."""
    modem = f"modem{index}"
    add_node(modem)
    connect_nodes("shop", f"wan{index}", f"{subnet}.2", modem, "lan", f"{subnet}.1", index + 1)
    connect_nodes(modem, "wan", f"172.22.{index}.2", "net", f"up{index}", f"172.22.{index}.254")
    run_shell(
        modem,
        "nft 'add table ip nat; add chain ip nat out { type nat hook postrouting priority 100; };"
        " add rule ip nat out oifname wan masquerade'",
    )


def start_deployment(links):
    """Starts a shop with fiber and LTE, whose guests may use `links`."""
    for node in ["lan", "shop", "net", "hub", "dc", "app", "web"]:
        add_node(node)
    atexit.register(kill_children)
    connect_nodes("lan", "eth0", LAN_ADDRESS, "shop", "lan0", "10.128.0.1")
    connect_nodes("hub", "eth0", "192.0.2.1", "net", "hub0", "192.0.2.254")
    connect_nodes("dc", "eth0", "203.0.113.1", "net", "dc0", "203.0.113.254")
    connect_nodes("app", "eth0", SERVER_ADDRESS, "dc", "app0", "10.0.5.1")
    connect_nodes("web", "eth0", INTERNET[0], "net", "web0", "198.20.0.254")
    connect_modem(0, "192.168.1")
    connect_modem(1, "192.168.2" if IS_CONTROL else "192.168.1")
    run_shell(
        "hub",
        f"'{BINARY}' init d --hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 "
        "--uplink fiber=wan0 --uplink lte=wan1 --lan lan0 2>&1",
    )
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
        policy.write(BREAKOUT_POLICY % json.dumps(links))
    assert run_operator_command("policy push policy.toml", "hub")[0] == 0
    start_single_shop()
    wait_until_connected()
    start_echo_server("web", INTERNET)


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


start_deployment(["lte", "fiber"])
connection = open_guest_connection()
assert exchange_messages(connection, 2) is None, "set-up failed: no connection"
exit_status, output = run_operator_command("upgrade --config shop-1/config.toml", "shop")
assert exit_status == 0, f"set-up failed: {output}"
error_name = exchange_messages(connection, 4)
report_verdict(not error_name, f"error after the upgrade: {error_name}")
