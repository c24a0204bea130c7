"""No device can take what others need. An owner is one IP address in one class, and gets half of a
shop's flows.

Trigger: two tills send payments through the same `[[forward]]` of their shop. One till leaks
its connections until it is refused. The shop has RLIMIT_NOFILE = 1024, so that this takes about
460 connections instead of 8,192.
Expected: the other till still gets its payments through.
Failure: every connection of the other till is reset, because all clients of all forwards count
as one owner.
CONTROL=1 lets both tills connect to the server's address, which the shop intercepts.
"""

import contextlib
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import build_topology, get_lan_address, launch_gateway, list_gateways
from harness.nodes import run_shell
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import is_echoed, open_socket, start_echo_server

FORWARD, SECOND_TILL, PROBE_COUNT = ("10.128.0.1", 8583), "10.128.0.11", 10
TARGET = PAYMENT_ENDPOINT if IS_CONTROL else FORWARD


def open_payment(source):
    """Returns a connection that has carried one request and its response, or None."""
    connection = open_socket("lan-1", socket.SOCK_STREAM, (source, 0), timeout=2)
    with contextlib.suppress(OSError):
        connection.connect(TARGET)
        connection.send(b"x")
        if connection.recv(1) == b"x":
            return connection


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
with Path(f"{RUN_DIRECTORY}/d/shop-1/config.toml").open("a") as config:
    config.write(
        f'\n[[forward]]\ntransport = "tcp"\nlisten = "{FORWARD[0]}:{FORWARD[1]}"\ndestination ='
        f' "{PAYMENT_ENDPOINT[0]}:{PAYMENT_ENDPOINT[1]}"\n'
    )
run_shell("lan-1", f"ip addr add {SECOND_TILL}/24 dev eth0")
for gateway in list_gateways():
    launch_gateway(gateway, wrapper=("prlimit", "--nofile=1024") if gateway == "shop-1" else ())
start_echo_server("app", PAYMENT_ENDPOINT)
assert wait_until(lambda: is_echoed("lan-1", TARGET), 20) is not None, "set-up failed: no tunnel"

leaked_connections = []
while len(leaked_connections) < 1000 and (connection := open_payment(get_lan_address(1))):
    leaked_connections.append(connection)
time.sleep(1)
failure_count = sum(open_payment(SECOND_TILL) is None for _ in range(PROBE_COUNT))
for connection in leaked_connections:
    connection.close()
time.sleep(2)
report_verdict(
    failure_count == 0,
    f"one till holds {len(leaked_connections)} connections; {failure_count} of {PROBE_COUNT}"
    " payments of the other till failed",
)
