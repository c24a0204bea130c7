"""The history says when a link was full, with its capacity and its top talkers.

Trigger: shop-1 and shop-2, which runs 0.2.1, download over links of 5 Mbit/s. Shop-1 also sends
routed UDP and a call. Its hub is then drained. CONTROL=1 downloads nothing.
Expected: both shops have an event with about that capacity, and only shop-1 has talkers, for each
kind of flow. They outlast the hub's restart, and the page plots the load.
"""

import contextlib
import json
import os
import socket
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    PROCESSES,
    build_topology,
    get_active_hub,
    launch_gateway,
    list_gateways,
    run_operator_command,
    start_call,
)
from harness.monitoring import fetch_page
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import is_echoed, open_socket, start_echo_server, start_thread

FILE_ENDPOINT, LOG_ENDPOINT = (SERVER_ADDRESS, 8080), (SERVER_ADDRESS, 4514)


def send_file(listener):
    with contextlib.suppress(OSError), listener.accept()[0] as connection:
        while not IS_CONTROL:
            connection.sendall(bytes(1 << 16))


def download_file(client):
    client.connect(FILE_ENDPOINT)
    with contextlib.suppress(ConnectionResetError):
        while client.recv(1 << 16):
            pass


def read_history(arguments):
    return json.loads(run_operator_command(f"history {arguments} --json")[1])


def list_full_events(shop):
    return [it["fields"] for it in read_history(shop) if it["message"] == "uplink was full"]


def list_talker_ports(shop):
    talkers = [talker for it in read_history(f"{shop} --load") for talker in it["talkers"]]
    return {talker["conversation"]["port"] for talker in talkers}


build_topology(2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, fiber_mbit=5)
for name in list_gateways():
    options = {"binary": os.environ["LATEST_RELEASE_BINARY"]} if name == "shop-2" else {}
    launch_gateway(name, **options)
start_echo_server("app", ECHO_ENDPOINT)
server = open_socket("app", socket.SOCK_STREAM, FILE_ENDPOINT)
server.listen()
for lan in "lan-1", "lan-2":
    assert wait_until(lambda lan=lan: is_echoed(lan, ECHO_ENDPOINT), 20) is not None, "no tunnel"
    start_thread(send_file, server)
    start_thread(download_file, open_socket(lan, socket.SOCK_STREAM))
receiver, sender = open_socket("app", bind=LOG_ENDPOINT), open_socket("lan-1")
for _ in range(10):
    sender.sendto(bytes(1000), LOG_ENDPOINT)
start_call(1, time.time() + 5)
wait_until(lambda: list_talker_ports("shop-1") and list_full_events("shop-2"), 25)
hub = get_active_hub("shop-1")
run_operator_command(f"drain --config {hub}/config.toml", node=hub)
PROCESSES[hub].wait()
launch_gateway(hub)
wait_until(lambda: run_operator_command("history shop-1")[0] == 0, 20)
events = [list_full_events(shop)[:1] for shop in ("shop-1", "shop-2")]
found = [
    (it["direction"], 4 <= it["capacity_mbit"] <= 5.5, "tcp/8080" in it.get("top_talker", ""))
    for first in events
    for it in first
]
ports = list_talker_ports("shop-1")
is_plotted = 'class="full" d=' in fetch_page("shop?name=shop-1")
has_passed = found == [("down", True, True), ("down", True, False)] and is_plotted
has_passed &= ports > {8080, 4514, ECHO_ENDPOINT[1]}
report_verdict(
    (found, is_plotted) == ([], False) if IS_CONTROL else has_passed,
    f"events: {events}; talkers' ports: {ports}; plotted: {is_plotted}",
)
