"""A configuration of the previous release still starts (UPG-7).

Trigger: a shop has fe80::1 on two LANs, and a TCP forward on that address and one port in each.
Expected: the shop starts, and both forwards answer, also after a reload. Their scopes differ.
Failure: the check for overlapping forwards ignores the scope, and the shop exits.
With DUAL_STACK=1, the host has net.ipv6.bindv6only = 1, and the forwards are on [::] and 0.0.0.0.
CONTROL=1 gives the second forward another port.
"""

import contextlib
import socket
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict, wait_until
from harness.nodes import enter_namespace, run_shell
from harness.segmented_shop import SHOP_CONFIG, build_segmented_shop
from harness.single_shop import PAYMENT_ENDPOINT, start_single_shop
from harness.sockets import is_echoed, start_echo_server

IS_DUAL_STACK = get_option("DUAL_STACK", 0)
FORWARDS = [("lan", "lan0", 8583), ("guest", "lan1", 8584 if IS_CONTROL else 8583)]


def is_answered(node, port):
    if IS_DUAL_STACK and node == "guest":
        return is_echoed(node, ("10.129.0.1", port))
    with enter_namespace(node):
        client, scope = socket.socket(socket.AF_INET6), socket.if_nametoindex("eth0")
    with contextlib.suppress(OSError), client:
        client.settimeout(2)
        client.connect(("fe80::1", port, 0, scope))
        client.send(b"request")
        return client.recv(99) == b"request"
    return False


def are_all_answered():
    return all(is_answered(node, port) for node, _, port in FORWARDS)


build_segmented_shop()
run_shell("shop", f"sysctl -qw net.ipv6.bindv6only={IS_DUAL_STACK}")
for _, interface, port in FORWARDS:
    run_shell("shop", f"ip addr add fe80::1/64 dev {interface} nodad")
    with enter_namespace("shop"), Path(RUN_DIRECTORY, SHOP_CONFIG).open("a") as config:
        listen = f"[fe80::1%{socket.if_nametoindex(interface)}]:{port}"
        if IS_DUAL_STACK:
            listen = f"[::]:{port}" if interface == "lan0" else f"0.0.0.0:{port}"
        config.write(f'\n[[forward]]\ntransport = "tcp"\nlisten = "{listen}"\n')
        config.write('destination = "{}:{}"\n'.format(*PAYMENT_ENDPOINT))
start_echo_server("app", PAYMENT_ENDPOINT)
shop = start_single_shop()["shop-1"]
time.sleep(2)
has_answers = wait_until(are_all_answered, 15) is not None
if not has_answers:
    report_verdict(False, f"not both answer; the shop's exit status: {shop.poll()}")
output = run_shell("shop", f"'{BINARY}' upgrade --config {SHOP_CONFIG} 2>&1 || true")
has_answers = wait_until(are_all_answered, 15) is not None
report_verdict(
    has_answers and "has taken" in output,
    f"both answer after a reload: {has_answers}; {output.strip()}",
)
