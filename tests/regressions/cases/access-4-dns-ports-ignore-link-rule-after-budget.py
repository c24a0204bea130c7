"""A link rule's `deny` holds in all circumstances.

Trigger: a link rule denies satellite to bulk. The LTE uplink has used its monthly budget, and
then fails. A device transfers data on TCP port 853 (DNS over TLS), which the policy classes as
bulk.
Expected: none of the flow's bytes cross the satellite, as `explain` says ("never satellite").
Failure: the budget exemption gives the flow a higher class, and with it that class's links; all
bytes cross the satellite.
With CONTROL=1, the LTE uplink has no budget.
"""

import contextlib
import json
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import connect_nodes, run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_echo_server, start_socket_thread

SERVER = (SERVER_ADDRESS, 853)
TRANSFER_SIZE = 1_000_000
LINK_RULE = """
[[link_rule]]
classes = ["bulk"]
deny = ["satellite"]
"""
BUDGET = """
[[uplink]]
kind = "lte"
monthly_budget_mb = 1
"""


def read_byte_count(interface):
    statistics = json.loads(run_shell("shop", f"ip -j -s link show {interface}"))[0]["stats64"]
    return statistics["rx"]["bytes"] + statistics["tx"]["bytes"]


def transfer_bytes(address):
    """Returns the number of bytes that the server has echoed."""
    count = 0
    with contextlib.suppress(OSError), open_socket("lan", socket.SOCK_STREAM, timeout=4) as client:
        client.connect(address)
        start_socket_thread(client.sendall, bytes(TRANSFER_SIZE))
        while count < TRANSFER_SIZE and (data := client.recv(65536)):
            count += len(data)
    return count


build_single_shop(
    "--hub 192.0.2.1:7000 --service 10.0.0.0/16 --uplink lte=wan0 --uplink satellite=wan1"
)
connect_nodes("shop", "wan1", "198.51.102.2", "net", "shop1", "198.51.102.254", 2)
start_single_shop()
wait_until_connected()
start_echo_server("app", SERVER)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(LINK_RULE + ("" if IS_CONTROL else BUDGET))
run_on_hub("policy push policy.toml")
run_on_hub("policy status --wait 10s")
assert transfer_bytes(SERVER) == TRANSFER_SIZE, "set-up failed: no transfer on LTE"
time.sleep(3)
run_shell("net", "ip link set shop0 down")
time.sleep(2)
print(run_on_hub(f"explain --from {LAN_ADDRESS} --to {SERVER_ADDRESS}:{SERVER[1]}"))
start_count = read_byte_count("wan1")
echoed_count = transfer_bytes(SERVER)
satellite_count = read_byte_count("wan1") - start_count
report_verdict(
    echoed_count == 0,
    f"{echoed_count} bulk bytes were echoed, and {satellite_count} bytes crossed the denied"
    " satellite",
)
