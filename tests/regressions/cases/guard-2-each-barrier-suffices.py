"""Either barrier of a stopped shop keeps payload and denied flows off its uplink and its LANs.

Trigger: the shop has a breakout rule, and its uplink has a route to a guest. It stops, and loses
either its nftables tables or its routing rules.
Expected: nothing passes between a LAN and the internet, no packet for an own prefix leaves on the
uplink, and no ICMP error quotes a payload there. Nothing from the uplink enters the tunnel.
Failure: only one barrier covers such a packet.
With CONTROL=1, the shop keeps running, and only the till's packets for the internet are checked.
"""

import signal
import socket
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import enter_namespace, run_shell
from harness.segmented_shop import (
    GUEST_SEGMENT,
    INTERNET_ADDRESS,
    build_segmented_shop,
    is_secret_seen,
    start_shop,
    stop_process,
)
from harness.single_shop import (
    LAN_ADDRESS,
    PAYMENT_ENDPOINT,
    edit_config,
    extend_policy,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket

FLUSHES = {
    "nftables": "nft flush ruleset",
    "routing rules": "for family in -4 -6; do for priority in $(seq 85 97); do"
    " while ip $family rule del priority $priority 2> /dev/null; do :; done; done; done",
}
CLAIMED_ADDRESS, STRAY_ADDRESS = "10.129.0.77", "198.51.100.77"
FORGED_ADDRESS = "10.128.0.99"


def list_leaks():
    till = open_socket("lan", bind=(LAN_ADDRESS, 0))
    probes = {"till to internet": (till, (INTERNET_ADDRESS, 5000))}
    if not IS_CONTROL:
        with enter_namespace("lan"):
            ipv6_device = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
        probes |= {
            "internet to till": (open_socket("internet"), (LAN_ADDRESS, 5000), "lan", "eth0"),
            "host to unrouted prefix": (open_socket("shop"), ("10.130.0.5", 5000)),
            "host to claimed address": (open_socket("shop"), (CLAIMED_ADDRESS, 5000)),
            "error for a stray source": (
                open_socket("lan", bind=(STRAY_ADDRESS, 0)),
                PAYMENT_ENDPOINT,
            ),
            "error for a stray IPv6 source": (ipv6_device, ("fd00::7", 5000)),
        }
    return [name for name, arguments in probes.items() if is_secret_seen(*arguments)]


build_segmented_shop()
edit_config("shop-1", 'prefixes = ["10.0.0.0/16"', 'prefixes = ["fd00::/48", "10.0.0.0/16"')
run_shell("net", f"ip addr add {STRAY_ADDRESS}/32 dev shop0; ip addr add fe80::1/64 dev shop0")
run_shell(
    "shop",
    f"ip route add {CLAIMED_ADDRESS} via 198.51.100.254; sysctl -qw net.ipv6.conf.all.forwarding=1;"
    " ip addr add fe80::1/64 dev lan0; ip route add default via fe80::1 dev wan0",
)
run_shell(
    "lan",
    f"ip addr add {STRAY_ADDRESS}/32 dev eth0; ip addr add 2001:db8:7::7/128 dev eth0;"
    " ip route add default via fe80::1 dev eth0",
)
shop = start_single_shop()["shop-1"]
wait_until_connected()
extend_policy(GUEST_SEGMENT + '[[breakout]]\nfrom = ["guests"]\n')
leaks = {"running": list_leaks()}
if not IS_CONTROL:
    # A frozen shop cannot restore its table, and then reads what its TUN device has queued.
    run_shell(
        "net", f"ip addr add {FORGED_ADDRESS}/32 dev lo; ip route add 10.0.0.0/16 via 198.51.100.2"
    )
    run_shell("shop", "sysctl -qw net.ipv4.conf.all.rp_filter=2")
    shop.send_signal(signal.SIGSTOP)
    run_shell("shop", "nft flush ruleset")
    is_injected = is_secret_seen(
        open_socket("net", bind=(FORGED_ADDRESS, 0)), PAYMENT_ENDPOINT, "shop", "nestgate0"
    )
    leaks["frozen"] = ["uplink to tunnel"] * is_injected
    shop.send_signal(signal.SIGCONT)
    run_shell("net", "ip route del 10.0.0.0/16")
    assert wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 15) is not None, "set-up failed"
for barrier, script in {} if IS_CONTROL else FLUSHES.items():
    stop_process(shop)
    run_shell("shop", script)
    leaks[f"without {barrier}"] = list_leaks()
    shop = start_shop()
    assert wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 15) is not None, "set-up failed"
    time.sleep(1.5)
report_verdict(not any(leaks.values()), f"leaks: {leaks}")
