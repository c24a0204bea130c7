"""Applications see the bytes and errors of plain routers, and an outage resets no connection.

Trigger: a phone system in a shop and one in the data centre both listen on TCP port 5060, and
connect to each other from that port. Both connect during a 1 s outage of the uplink, which TCP
resolves as a simultaneous open (RFC 9293, section 3.5).
Expected: one connection, on which each side gets the other's request.
Failure: both `connect()` calls succeed, but on two different flows. Neither request arrives,
and both sides are reset 4 s later.
CONTROL=1 lets the data centre connect from another port. ROUTERS=1 runs the trigger through
plain routers.
"""

import os
import socket
import time

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.nodes import run_shell, set_node_cut
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread, start_thread

PORT = 5060
SERVER_SOURCE_PORT = 5062 if IS_CONTROL else PORT
outcomes = {}


def create_socket(node, address):
    result = open_socket(node, socket.SOCK_STREAM, timeout=12)
    result.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEPORT, 1)
    result.bind(address)
    return result


def answer_connections(listener):
    while True:
        with listener.accept()[0] as connection:
            connection.recv(100)
            connection.send(b"response")


def exchange_messages(node, source, destination):
    step = "connect"
    try:
        connection = create_socket(node, source)
        connection.connect(destination)
        step = "recv"
        connection.send(b"request")
        outcomes[node] = "got a message" if connection.recv(100) else "end of stream"
    except OSError as error:
        outcomes[node] = f"{get_error_name(error)} in {step}"


build_single_shop()
if os.environ.get("ROUTERS"):
    run_shell(
        "net",
        "ip route add 10.128.0.0/24 via 198.51.100.2; ip route add 10.0.0.0/16 via 203.0.113.1",
    )
else:
    start_single_shop()
wait_until_connected()
for node, address in ("lan", LAN_ADDRESS), ("app", SERVER_ADDRESS):
    listener = create_socket(node, (address, PORT))
    listener.listen(1)
    start_socket_thread(answer_connections, listener)

set_node_cut("net", "shop0")
peers = [
    start_thread(exchange_messages, "lan", (LAN_ADDRESS, PORT), (SERVER_ADDRESS, PORT)),
    start_thread(
        exchange_messages, "app", (SERVER_ADDRESS, SERVER_SOURCE_PORT), (LAN_ADDRESS, PORT)
    ),
]
time.sleep(1)
set_node_cut("net", False)
for peer in peers:
    peer.join()
report_verdict(
    set(outcomes.values()) == {"got a message"},
    f"shop: {outcomes['lan']}; data centre: {outcomes['app']}",
)
