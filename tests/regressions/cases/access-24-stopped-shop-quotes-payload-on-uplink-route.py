"""No payload crosses an uplink unencrypted, whatever routes it has, also while the gateway is
stopped.

Trigger: the carrier gives the uplink an address whose subnet overlaps a till's. The gateway is
stopped, and the till keeps sending UDP to a service.
Expected: the guard refuses the datagrams, and no byte of them is on the uplink.
Failure: the guard's ICMP errors follow the uplink's route to the till, and quote each payload
in clear.
With CONTROL=1, the gateway keeps running.
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import enter_namespace, run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

PAYLOAD = b"PAN=4111111111111111;EXP=2912;"
ETH_P_ALL = 3


def count_clear_packets():
    """Sends ten datagrams, and counts the packets on the uplink that contain their payload."""
    with enter_namespace("net"):
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
    capture.bind(("shop0", 0))
    capture.settimeout(0.05)
    till, count = open_socket("lan"), 0
    for _ in range(10):
        till.sendto(PAYLOAD, (SERVER_ADDRESS, 5000))
        deadline = time.monotonic() + 0.2
        while time.monotonic() < deadline:
            with contextlib.suppress(TimeoutError):
                count += PAYLOAD in capture.recv(65536)
    return count


build_single_shop()
shop = start_single_shop()["shop-1"]
wait_until_connected()
run_shell("net", f"ip addr add {LAN_ADDRESS}/30 dev shop0")
run_shell("shop", "ip addr add 10.128.0.9/30 dev wan0")
time.sleep(2)
if not IS_CONTROL:
    shop.terminate()
    shop.wait()
count = count_clear_packets()
report_verdict(count == 0, f"the payload of {count} of 10 datagrams is in clear on the uplink")
