"""A UDP forward on a link-local address answers in each LAN, also after a reload (RT-9, UPG-1).

Trigger: a shop has fe80::1 on two LANs, and a UDP forward on that address and one port in each.
A device in each LAN sends requests to a server, before and after a reload.
Expected: both devices get their replies, as with TCP forwards (endpoints-7).
Failure: the shop looks for the second LAN's device on the first LAN, and writes no reply.
CONTROL=1 uses unique local addresses.
"""

import contextlib
import socket
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import enter_namespace, run_shell
from harness.segmented_shop import SHOP_CONFIG, build_segmented_shop
from harness.single_shop import PAYMENT_ENDPOINT, start_single_shop
from harness.sockets import open_socket, start_thread

FORWARDS = [("lan", "lan0", 8583), ("guest", "lan1", 8583)]
REQUEST_COUNT = 10
ADDRESSES = {"lan": "fd01::1", "guest": "fd02::1"} if IS_CONTROL else {}


def echo_datagrams(server):
    while True:
        server.sendto(*server.recvfrom(99))


def open_client(node, port):
    with enter_namespace(node):
        client = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
        client.connect((ADDRESSES.get(node, "fe80::1"), port, 0, socket.if_nametoindex("eth0")))
    client.settimeout(0.3)
    return client


def is_answered(client):
    with contextlib.suppress(OSError):
        client.send(b"request")
        return client.recv(99) == b"request"
    return False


def count_replies():
    return {
        node: sum(is_answered(it) for _ in range(REQUEST_COUNT)) for node, it in clients.items()
    }


build_segmented_shop()
for node, interface, port in FORWARDS:
    address = ADDRESSES.get(node, "fe80::1")
    run_shell("shop", f"ip addr add {address}/64 dev {interface} nodad")
    run_shell(node, f"ip addr add {address}{interface[-1]}/64 dev eth0 nodad")
    with enter_namespace("shop"), Path(RUN_DIRECTORY, SHOP_CONFIG).open("a") as config:
        listen = f"[{address}%{socket.if_nametoindex(interface)}]:{port}"
        config.write(f'\n[[forward]]\ntransport = "udp"\nlisten = "{listen}"\n')
        config.write('destination = "{}:{}"\n'.format(*PAYMENT_ENDPOINT))
start_thread(echo_datagrams, open_socket("app", bind=PAYMENT_ENDPOINT))
start_single_shop()
time.sleep(2)
clients = {node: open_client(node, port) for node, _, port in FORWARDS}
assert wait_until(lambda: is_answered(clients["lan"]), 15) is not None, "set-up failed: no tunnel"
counts_before = count_replies()
output = run_shell("shop", f"'{BINARY}' upgrade --config {SHOP_CONFIG} 2>&1")
assert "has taken" in output, f"set-up failed: {output}"
time.sleep(2)
counts_after = count_replies()
report_verdict(
    min(*counts_before.values(), *counts_after.values()) > REQUEST_COUNT / 2,
    f"replies to {REQUEST_COUNT} requests: {counts_before}; after a reload: {counts_after}",
)
