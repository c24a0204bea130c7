"""A TCP forward refuses an uplink during a firewall reload, also one that appeared after the start.

Trigger: that of guard-4. The uplink's interface is created after the shop has started, as a modem's
is at a boot or after a reset. The shop is paused during `nft flush ruleset`.
Expected: a host behind that uplink gets no connection to the forward (ACC-7).
Failure: a TCP listener's socket filter is never updated, so its payload reaches the server.
CONTROL=1 keeps the interface that existed at the start.
"""

import contextlib
import signal
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import connect_nodes, run_shell
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket

FORWARD_ENDPOINT, SERVER_ENDPOINT = ("10.128.0.1", 4000), (SERVER_ADDRESS, 4000)

build_single_shop()
with Path(RUN_DIRECTORY, "d/shop-1/config.toml").open("a") as config:
    config.write(
        '[[forward]]\ntransport = "tcp"\nlisten = "10.128.0.1:4000"\n'
        f'destination = "{SERVER_ADDRESS}:4000"\n'
    )
shop = start_single_shop()["shop-1"]
wait_until_connected()
if not IS_CONTROL:
    run_shell("shop", "ip link del wan0")
    connect_nodes("shop", "wan0", "198.51.100.2", "net", "shop0", "198.51.100.254")
assert wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 20) is not None, "set-up failed"
time.sleep(5)
run_shell("net", "ip route add 10.128.0.0/24 via 198.51.100.2")
listener = open_socket("app", socket.SOCK_STREAM, SERVER_ENDPOINT, timeout=4)
listener.listen()

shop.send_signal(signal.SIGSTOP)
time.sleep(0.1)
run_shell("shop", "nft flush ruleset")
clients = {node: open_socket(node, socket.SOCK_STREAM, timeout=0.5) for node in ("lan", "net")}
for node, client in clients.items():
    with contextlib.suppress(OSError):
        client.connect(FORWARD_ENDPOINT)
        client.send(node.encode())
shop.send_signal(signal.SIGCONT)
senders = set()
with contextlib.suppress(TimeoutError):
    while True:
        connection = listener.accept()[0]
        connection.settimeout(2)
        senders.add(connection.recv(100).decode())
report_verdict(senders == {"lan"}, f"the server has payload from: {sorted(senders)}")
