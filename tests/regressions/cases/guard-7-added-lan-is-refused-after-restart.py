"""A restart applies `interfaces` at once, also while no hub confirms a version.

Trigger: a LAN is added to `interfaces`, and the shop restarts while its hub is down.
Expected: that LAN's packets reach the gateway, which can carry them with `[fallback]`.
Failure: the routing rules of the previous run stay, and refuse them.
CONTROL=1 lists the LAN from the start.
"""

import socket

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import enter_namespace, run_shell
from harness.segmented_shop import build_segmented_shop, is_secret_seen, start_shop, stop_process
from harness.single_shop import (
    SERVER_ADDRESS,
    edit_config,
    start_single_shop,
    wait_until_connected,
)

EXPERIMENTAL_PROTOCOL = 253
ONE_LAN, BOTH_LANS = 'interfaces = ["lan0"]', 'interfaces = ["lan0", "lan1"]'


def is_intercepted():
    """Until a policy is in force, only other protocols than TCP and UDP cross the TUN device."""
    with enter_namespace("guest"):
        sender = socket.socket(socket.AF_INET, socket.SOCK_RAW, EXPERIMENTAL_PROTOCOL)
    return is_secret_seen(sender, (SERVER_ADDRESS, 0), "shop", "nestgate0")


build_segmented_shop(BOTH_LANS if IS_CONTROL else ONE_LAN)
gateways = start_single_shop()
wait_until_connected()
gateways["hub-1"].kill()
stop_process(gateways["shop-1"])
if not IS_CONTROL:
    edit_config("shop-1", ONE_LAN, BOTH_LANS)
start_shop()
assert wait_until(lambda: "nestgate0" in run_shell("shop", "ip link show up"), 15) is not None
is_admitted = wait_until(is_intercepted, 10) is not None
report_verdict(is_admitted, f"the added LAN reaches the gateway: {is_admitted}")
