"""A push that only adds a service at the top of the file resets shop-to-shop connections.

Trigger: a pool of two connectors, and a TCP connection between two shops that prefer different
connectors. A push adds an unrelated service with one of the connectors before the existing
service. CONTROL=1 adds it after.
Expected: the connection continues, because the new version allows it through the same
connectors.
Failure: a connector looks for the connection's socket only in the first service's pool, and
answers with a reset.
"""

import atexit
import re
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, report_verdict
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    get_lan_address,
    kill_gateway,
    launch_cluster,
    run_operator_command,
)
from harness.nodes import run_shell
from harness.sockets import is_echoed, open_socket, start_echo_server

SHOP_COUNT = 10
SHOP_TO_SHOP_RULE = (
    '\n[[segment]]\nname = "lan"\n\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n'
)


def find_first_connector(shop):
    routes = run_shell("connector-1", f"ip route show table 28265 10.128.{shop - 1}.0/24")
    return 1 if re.search(r"metric (\d+)", routes)[1] == "10" else 2


def push_policy(text):
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("w") as file:
        file.write(text)
    assert run_operator_command("policy push policy.toml")[0] == 0
    time.sleep(3)


def exchange_message(connection):
    try:
        connection.sendall(b"x")
        return "ok" if connection.recv(1) == b"x" else "EOF"
    except OSError as error:
        return get_error_name(error)


build_topology(
    shop_count=SHOP_COUNT,
    hub_count=2,
    connector_count=2,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    min_preferred_connectors=2,
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open() as file:
    policy = file.read() + SHOP_TO_SHOP_RULE
push_policy(policy)
shops = {find_first_connector(shop): shop for shop in range(1, SHOP_COUNT + 1)}
address = get_lan_address(shops[2]), 2222
start_echo_server(f"lan-{shops[2]}", address)
connection = open_socket(f"lan-{shops[1]}", socket.SOCK_STREAM, timeout=5)
connection.connect(address)
assert exchange_message(connection) == "ok", "set-up failed: no connection between the shops"
service = (
    '[[service]]\nname = "stock"\nconnectors = ["connector-1"]\nprefixes = ["10.9.0.0/16"]\n\n'
)
push_policy(
    policy + service if IS_CONTROL else policy.replace("[[service]]", service + "[[service]]")
)
outcome = exchange_message(connection)
assert is_echoed(f"lan-{shops[1]}", address, timeout=3), (
    "set-up failed: the new version denies the flow"
)
report_verdict(outcome == "ok", f"a message on the open connection after the push: {outcome}")
