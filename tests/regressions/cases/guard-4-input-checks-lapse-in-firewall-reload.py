"""The checks of a packet's interface and source address hold during a firewall reload.

Trigger: `nft flush ruleset` on a shop with segments, and on a connector with `interfaces`. Each is
paused meanwhile, so that it cannot restore its table at once.
Expected: a till's and a server's datagrams arrive. Those of a guest with a till's address do not,
and neither does anything from an unlisted interface, also through a forward.
Failure: only nftables has these checks.
CONTROL=1 leaves out the flush.
"""

import contextlib
import signal
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node, connect_nodes, run_shell
from harness.segmented_shop import GUEST_SEGMENT, SHOP_CONFIG, build_segmented_shop
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    edit_config,
    extend_policy,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

PORT = 4000
FORWARD_ENDPOINT = ("10.128.0.1", PORT)
FORGED_TILL, FORGED_SERVER = "10.128.0.99", "10.0.9.9"


def list_arrivals(node, process, receiver, senders):
    """Sends each sender's name while the gateway is paused, and returns the names that arrive."""
    arrivals = set()
    process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    if not IS_CONTROL:
        run_shell(node, "nft flush ruleset")
    for name, (sender, destination) in senders.items():
        with contextlib.suppress(OSError):
            sender.connect(destination)
            sender.send(name.encode())
            if sender.type == socket.SOCK_STREAM:
                arrivals.add(name)
    time.sleep(0.1)
    process.send_signal(signal.SIGCONT)
    with contextlib.suppress(TimeoutError):
        while True:
            arrivals.add(receiver.recv(100).decode())
    return arrivals


def open_client(node):
    return open_socket(node, socket.SOCK_STREAM, timeout=0.3)


build_segmented_shop()
add_node("outsider")
connect_nodes("outsider", "eth0", "192.168.50.10", "shop", "other0", "192.168.50.1")
run_shell("guest", f"ip addr add {FORGED_TILL}/32 dev eth0")
run_shell("net", f"ip addr add {FORGED_SERVER}/32 dev lo")
run_shell("net", f"ip route add {LAN_ADDRESS} via 203.0.113.1")
edit_config("connector-1", "interfaces = []", 'interfaces = ["app0"]')
with Path(RUN_DIRECTORY, SHOP_CONFIG).open("a") as config:
    for transport in "tcp", "udp":
        config.write(
            f'[[forward]]\ntransport = "{transport}"\nlisten = "10.128.0.1:{PORT}"\n'
            f'destination = "{SERVER_ADDRESS}:{PORT}"\n'
        )
gateways = start_single_shop()
wait_until_connected()
extend_policy(GUEST_SEGMENT)
server = open_socket("app", bind=(SERVER_ADDRESS, PORT), timeout=3)
till = open_socket("lan", bind=(LAN_ADDRESS, PORT), timeout=3)

upstream = {
    "till": (open_socket("lan"), (SERVER_ADDRESS, PORT)),
    "till to UDP forward": (open_socket("lan"), FORWARD_ENDPOINT),
    "forged till": (open_socket("guest", bind=(FORGED_TILL, 0)), (SERVER_ADDRESS, PORT)),
    "outsider to UDP forward": (open_socket("outsider"), FORWARD_ENDPOINT),
    "outsider to TCP forward": (open_client("outsider"), FORWARD_ENDPOINT),
    "uplink to UDP forward": (open_socket("net"), FORWARD_ENDPOINT),
}
downstream = {
    "server": (open_socket("app"), (LAN_ADDRESS, PORT)),
    "forged server": (open_socket("net", bind=(FORGED_SERVER, 0)), (LAN_ADDRESS, PORT)),
}
arrivals = list_arrivals("shop", gateways["shop-1"], server, upstream)
arrivals |= list_arrivals("dc", gateways["connector-1"], till, downstream)
report_verdict(
    arrivals == {"till", "till to UDP forward", "server"}, f"arrived: {', '.join(sorted(arrivals))}"
)
