"""No payload crosses an uplink unencrypted (LEAK-1).

Trigger: the shop's host has `net.ipv4.fwmark_reflect=1`, as routers with several uplinks often do.
A server sends a real-time datagram to a closed port of the shop's LAN address, as after the end of
a call with a PBX on that host.
Expected: no packet on the uplink contains the payload.
Failure: the kernel's port-unreachable error, which quotes it, inherits the mark that exempts the
gateway's own packets. It passes both barriers, and follows the default route.
CONTROL=1 leaves that setting at 0.
"""

import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.segmented_shop import is_secret_seen
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

CLOSED_ENDPOINT, DATAGRAM_COUNT = ("10.128.0.1", 15001), 5

build_single_shop()
if not IS_CONTROL:
    run_shell("shop", "sysctl -qw net.ipv4.fwmark_reflect=1")
start_single_shop()
wait_until_connected()
time.sleep(1)
sender = open_socket("app", bind=(SERVER_ADDRESS, 15000))
leak_count = sum(is_secret_seen(sender, CLOSED_ENDPOINT) for _ in range(DATAGRAM_COUNT))
report_verdict(leak_count == 0, f"{leak_count} of {DATAGRAM_COUNT} payloads are on the uplink")
