"""No payload crosses an uplink unencrypted, also while the firewall is reloaded.

Trigger: a TCP connection between two shops carries data. The connector's firewall is reloaded
five times with `nft flush ruleset`.
Expected: no byte of the connection is in clear on the connector's uplink.
Failure: until the gateway has restored its table, the connector's own sockets send the payload
on the default route.
With CONTROL=1, the firewall is not reloaded.
"""

import socket
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, connect_nodes, enter_namespace, run_shell, start_process
from harness.single_shop import (
    build_single_shop,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread

PEER = ("10.128.1.10", 9000)
PAYLOAD = b"payload between two shops;"
ETH_P_ALL = 3
ALLOW_RULE = """
[[segment]]
name = "tills"

[[access]]
action = "allow"
from = ["tills"]
to = ["tills"]
"""
clear_packets, echoed_chunks = [], []


def capture_packets(capture):
    while packet := capture.recv(65536):
        if PAYLOAD in packet:
            clear_packets.append(packet)


def send_payload(client):
    for _ in range(15000):
        client.sendall(PAYLOAD * 10)
        time.sleep(0.002)


def receive_payload(client):
    while data := client.recv(65536):
        echoed_chunks.append(len(data))


build_single_shop("--hub 192.0.2.1:7000 --service 10.0.0.0/16 --uplink fiber=wan0 --shops 2")
add_node("shop2")
add_node("lan2")
connect_nodes("lan2", "eth0", PEER[0], "shop2", "lan0", "10.128.1.1")
connect_nodes("shop2", "wan0", "198.51.101.2", "net", "shop2", "198.51.101.254")
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(ALLOW_RULE)
run_on_hub("policy push policy.toml")
start_single_shop()
start_process("shop2", BINARY, "shop", "--config", "d/shop-2/config.toml")
wait_until_connected()
start_echo_server("lan2", PEER)
assert wait_until(lambda: is_echoed("lan", PEER), 15) is not None, (
    "set-up failed: no connection between the shops"
)

with enter_namespace("net"):
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
capture.bind(("dc0", 0))
client = open_socket("lan", socket.SOCK_STREAM)
client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
client.connect(PEER)
start_socket_thread(capture_packets, capture)
start_socket_thread(send_payload, client)
start_socket_thread(receive_payload, client)
for _ in range(5):
    time.sleep(2)
    if not IS_CONTROL:
        run_shell("dc", "nft flush ruleset")
time.sleep(2)
assert echoed_chunks, "set-up failed: the connection carried nothing"
report_verdict(
    not clear_packets,
    f"{len(clear_packets)} packets with payload in clear on the connector's uplink",
)
