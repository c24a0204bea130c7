"""Connections between shops finish, with every byte acknowledged, through any two connectors.

This guards the fix of streams-1, whose acknowledgements wait for messages between the connectors.
Trigger: six shops each send 12 MB, more than a window, to the next one, which echoes it. First one
of the two connectors has the latest release, and then it is upgraded during a second round.
Expected: every transfer is intact, and each flow ends as finished with all bytes acknowledged.
CONTROL=1 starts both connectors with the binary under test.
"""

import json
import os
import random
import shutil
import socket
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology,
    get_lan_address,
    launch_gateway,
    list_gateways,
    run_operator_command,
    upgrade_gateway,
)
from harness.sockets import (
    is_echoed,
    open_socket,
    receive_exactly,
    start_socket_thread,
    start_thread,
)

PORT, PAYLOAD = 9100, random.randbytes(12_000_000)
PROGRAM = Path(RUN_DIRECTORY, "nestgate")
RULES = f"""
[[segment]]
name = "devices"

[[access]]
action = "allow"
from = ["devices"]
to = ["devices"]
ports = [{PORT}]
"""


def install_program(path):
    Path(shutil.copy(path, f"{PROGRAM}.new")).rename(PROGRAM)


def get_destination(shop):
    return get_lan_address(shop % len(SHOP_NUMBERS) + 1), PORT


def echo_until_end(connection):
    with connection:
        while data := connection.recv(1 << 16):
            connection.sendall(data)


def accept_connections(listener):
    while True:
        start_socket_thread(echo_until_end, listener.accept()[0])


def transfer_payload(shop, after_first_half):
    with open_socket(f"lan-{shop}", socket.SOCK_STREAM, timeout=30) as client:
        client.connect(get_destination(shop))
        for offset in range(0, len(PAYLOAD), 200_000):
            if offset == len(PAYLOAD) // 2:
                after_first_half()
            chunk = PAYLOAD[offset : offset + 200_000]
            client.sendall(chunk)
            assert receive_exactly(client, len(chunk)) == chunk
        client.shutdown(socket.SHUT_WR)
        assert client.recv(1) == b""


def run_round(after_first_half):
    """The first shop calls `after_first_half` in the middle of its transfer."""
    threads = [
        start_thread(transfer_payload, shop, after_first_half if shop == 1 else lambda: None)
        for shop in SHOP_NUMBERS
    ]
    for thread in threads:
        thread.join()


def count_finished_flows():
    logs = (Path(RUN_DIRECTORY, f"shop-{shop}.flow").read_text() for shop in SHOP_NUMBERS)
    records = [json.loads(line) for log in logs for line in log.splitlines()]
    return sum(
        it.get("end") == "finished" and it["acknowledged_bytes"] == len(PAYLOAD) for it in records
    )


build_topology(shop_count=6, hub_count=2, has_etcd=False, has_lte=False, has_delay=False)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(RULES)
assert run_operator_command("policy push policy.toml")[0] == 0
install_program(BINARY if IS_CONTROL else os.environ["LATEST_RELEASE_BINARY"])
for gateway in list_gateways():
    launch_gateway(gateway, binary=PROGRAM if gateway == "connector-2" else BINARY)
for shop in SHOP_NUMBERS:
    listener = open_socket(f"lan-{shop}", socket.SOCK_STREAM, (get_lan_address(shop), PORT))
    listener.listen()
    start_socket_thread(accept_connections, listener)
for shop in SHOP_NUMBERS:
    seconds = wait_until(lambda shop=shop: is_echoed(f"lan-{shop}", get_destination(shop)), 30)
    assert seconds is not None, "set-up failed: no connection between the shops"
time.sleep(2)

run_round(lambda: None)
install_program(BINARY)
run_round(lambda: start_thread(upgrade_gateway, "connector-2"))
time.sleep(3)
run_round(lambda: None)
expected_count = 3 * 2 * len(SHOP_NUMBERS)
wait_until(lambda: count_finished_flows() == expected_count, 10)
report_verdict(
    count_finished_flows() == expected_count,
    f"{count_finished_flows()} of {expected_count} flows finished with all bytes acknowledged",
)
