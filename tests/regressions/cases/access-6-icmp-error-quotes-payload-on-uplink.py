"""No payload crosses an uplink unencrypted.

Trigger: a LAN device sends UDP to a service from an address for which the shop's host has no
route to the LAN, such as the address that it had before the shop was renumbered. The
reverse-path filter is loose, as systemd sets it.
Expected: the gateway refuses the datagram, and no byte of it is on the uplink.
Failure: the ICMP error follows the default route, and quotes the payload in clear, with the
gateway running and stopped.
With CONTROL=1, the shop's host has a route to that address through the LAN.
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import enter_namespace, run_shell
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

OLD_ADDRESS = "10.130.7.10"
PAYLOAD = b"PAN=4111111111111111;EXP=2912;"
ETH_P_ALL = 3


def count_clear_packets():
    """Sends ten datagrams, and counts the packets on the uplink that contain their payload."""
    with enter_namespace("net"):
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
    capture.bind(("shop0", 0))
    capture.settimeout(0.05)
    device, count = open_socket("lan", bind=(OLD_ADDRESS, 0)), 0
    for _ in range(10):
        device.sendto(PAYLOAD, (SERVER_ADDRESS, 5000))
        deadline = time.monotonic() + 0.2
        while time.monotonic() < deadline:
            with contextlib.suppress(TimeoutError):
                count += PAYLOAD in capture.recv(65536)
    return count


build_single_shop()
run_shell("shop", "sysctl -qw net.ipv4.conf.all.rp_filter=2")
run_shell("lan", f"ip addr add {OLD_ADDRESS}/32 dev eth0")
if IS_CONTROL:
    run_shell("shop", f"ip route add {OLD_ADDRESS} dev lan0")
shop = start_single_shop()["shop-1"]
wait_until_connected()
counts = {"running": count_clear_packets()}
shop.terminate()
shop.wait()
counts["stopped"] = count_clear_packets()
report_verdict(
    not any(counts.values()),
    f"of 10 datagrams, packets with their payload in clear on the uplink: {counts}",
)
