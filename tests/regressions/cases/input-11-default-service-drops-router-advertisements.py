"""Hub addresses may be IPv6, and a service may have any prefix; no push cuts a shop off for good.

Trigger: the shop's uplink is IPv6, with its default route from router advertisements. A push
adds a service with the prefixes 0.0.0.0/0 and ::/0, to send all traffic through the data
centre. The router lifetime is 6 s here, and usually 30 minutes. After the outage has begun, the
operator pushes the previous policy again.
Expected: payments continue, or the push is rejected.
Failure: the shop drops the advertisements, because their multicast destination is in ::/0. Its
default route expires, and no later push reaches it.
CONTROL=1 uses 2000::/3 in place of ::/0.
"""

import contextlib
import socket
import struct
import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import enter_namespace, run_shell
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, start_socket_thread

PREFIX = "2000::/3" if IS_CONTROL else "::/0"
ROUTER_LIFETIME_S = 6


def run_command(*arguments):
    with enter_namespace("hub"):
        return subprocess.run(
            [BINARY, *arguments], cwd=f"{RUN_DIRECTORY}/d", capture_output=True, text=True
        )


def send_advertisements():
    with enter_namespace("net"):
        sender = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_ICMPV6)
        interface_index = socket.if_nametoindex("shop0")
    sender.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS, 255)
    advertisement = struct.pack("!BBHBBHII", 134, 0, 0, 64, 0, ROUTER_LIFETIME_S, 0, 0)
    for _ in range(120):
        with contextlib.suppress(OSError):
            sender.sendto(advertisement, ("ff02::1", 0, 0, interface_index))
        time.sleep(1)


build_single_shop(
    "--hub [2001:db8:1::1]:7000 --hub [2001:db8:1::1]:7100 --service 10.0.0.0/16 --uplink"
    " fiber=wan0"
)
run_shell("net", "sysctl -qw net.ipv6.conf.all.forwarding=1")
for number, (node, interface, router_interface) in enumerate(
    [("hub", "eth0", "hub0"), ("dc", "eth0", "dc0"), ("shop", "wan0", "shop0")], 1
):
    run_shell("net", f"ip addr add 2001:db8:{number}::ff/64 dev {router_interface}")
    run_shell(node, f"ip addr add 2001:db8:{number}::1/64 dev {interface}")
    run_shell(
        node,
        (
            "sysctl -qw net.ipv6.conf.wan0.accept_ra=2"
            if node == "shop"
            else f"ip route add default via 2001:db8:{number}::ff"
        ),
    )
start_socket_thread(send_advertisements)
start_single_shop()
wait_until_connected()

with Path(f"{RUN_DIRECTORY}/d/all.toml").open("w") as policy:
    policy.write(Path(f"{RUN_DIRECTORY}/d/policy.toml").read_text())
    policy.write(
        '\n[[service]]\nname = "all"\nconnectors = ["connector-1"]\nprefixes = ["0.0.0.0/0",'
        f' "{PREFIX}"]\n'
    )
print(
    run_command("policy", "push", "all.toml"),
    run_command("policy", "status", "--wait", "5s").stdout,
    sep="\n",
)
time.sleep(2 * ROUTER_LIFETIME_S)
works_after_push = is_echoed("lan", PAYMENT_ENDPOINT, timeout=3)
print("default route:", run_shell("shop", "ip -6 route show default"))
run_command("policy", "push", "policy.toml").check_returncode()
works_after_revert = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 15) is not None
print(*Path(f"{RUN_DIRECTORY}/shop.log").read_text().splitlines(True)[-3:], sep="")
report_verdict(
    works_after_push and works_after_revert,
    f"payments work after the push: {works_after_push}; after the push of the previous policy:"
    f" {works_after_revert}",
)
