"""Traffic for other shops, pending and revoked too, stays off the uplinks, and flows between shops
are denied by default.

Trigger: the service's prefix (10.0.0.0/8) covers the shops' addresses. A phone sends RTP to a
device in a pending shop and to one in a revoked shop.
Expected: the datagrams are refused, as they are for an enrolled shop.
Failure: the connector takes those addresses for the service's, and sends the datagrams in clear
on its default route.
With CONTROL=1, the service's prefix is 10.0.0.0/16.
"""

import contextlib
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import enter_namespace
from harness.single_shop import (
    build_single_shop,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

DEVICES = {"enrolled": "10.128.1.10", "revoked": "10.128.2.10", "pending": "10.128.3.10"}
RTP_PORT = 15000
PAYLOAD = b"voice for another shop"
ETH_P_ALL = 3


def count_clear_packets(address):
    """Sends ten datagrams, and counts the packets on the connector's uplink that contain their
    payload.
    """
    with enter_namespace("net"):
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
    capture.bind(("dc0", 0))
    capture.settimeout(0.05)
    phone, count = open_socket("lan"), 0
    for _ in range(10):
        phone.sendto(PAYLOAD, (address, RTP_PORT))
        deadline = time.monotonic() + 0.2
        while time.monotonic() < deadline:
            with contextlib.suppress(TimeoutError):
                count += PAYLOAD in capture.recv(65536)
    return count


build_single_shop(
    f"--hub 192.0.2.1:7000 --service 10.0.0.0/{16 if IS_CONTROL else 8} --uplink fiber=wan0"
    " --shops 3"
)
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write("name,prefixes\nshop-4,10.128.3.0/24\n")
run_on_hub("shops import shops.csv")
run_on_hub("shops revoke shop-3")
start_single_shop()
wait_until_connected()
counts = {state: count_clear_packets(address) for state, address in DEVICES.items()}
report_verdict(
    not any(counts.values()),
    f"of 10 datagrams for each shop, in clear on the connector's uplink: {counts}",
)
