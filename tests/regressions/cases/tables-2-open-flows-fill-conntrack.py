"""No device can fill the connection tracking table with open flows, and status names a full one.

Trigger: a guest opens UDP flows to a till, more than the table holds: first from one address, then
from a hundred. Finally the gateway's own host, which is never refused, fills the table.
Expected: the guests are refused while the table has room, and the tills are not. `status` names the
refused sources, and `doctor` the full table.
Failure: the guest fills the table, and nothing reports that.
CONTROL=1 opens a tenth of those flows. The case changes no limit of the host.
"""

import contextlib
import time

from harness.case import BINARY, IS_CONTROL, report_verdict, wait_until
from harness.nodes import run_shell
from harness.segmented_shop import GUEST_ADDRESS, SHOP_CONFIG, build_segmented_shop
from harness.single_shop import (
    LAN_ADDRESS,
    PAYMENT_ENDPOINT,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket

OTHER_ADDRESSES = [f"10.129.0.{host}" for host in range(100, 200)]


def read_setting(name):
    return int(run_shell("shop", f"sysctl -n net.netfilter.nf_conntrack_{name}"))


def open_flows(node, sources, destination, pause_s):
    """Tries as many flows as the table holds, in 100 groups. Returns the table's used fraction."""
    for index in range(10 if IS_CONTROL else 100):
        with open_socket(node, bind=(sources[index % len(sources)], 2000 + index)) as sender:
            for port in range(capacity // 100):
                with contextlib.suppress(OSError):
                    sender.sendto(b"", (destination, 1 + port))
        time.sleep(pause_s)
    return read_setting("count") / capacity


def is_reported(command, text):
    script = f"'{BINARY}' {command} --config {SHOP_CONFIG} || true"
    return wait_until(lambda: text in run_shell("shop", script), 15) is not None


build_segmented_shop()
run_shell("guest", "; ".join(f"ip addr add {it}/24 dev eth0" for it in OTHER_ADDRESSES))
start_single_shop()
wait_until_connected()
capacity = read_setting("max")
assert capacity <= 1 << 20, f"set-up failed: nf_conntrack_max is {capacity}"
# This setting belongs to the shop's namespace.
run_shell("shop", "sysctl -qw net.netfilter.nf_conntrack_udp_timeout=600")

# The pauses keep each source below the limit of its rate.
fractions = [open_flows("guest", [GUEST_ADDRESS], LAN_ADDRESS, 0.08)]
results = {"device named": IS_CONTROL or is_reported("status", f"{GUEST_ADDRESS}/32 are refused")}
fractions.append(open_flows("guest", OTHER_ADDRESSES, LAN_ADDRESS, 0.08))
results["subnet named"] = IS_CONTROL or is_reported("status", "10.129.0.0/24 are refused")
results["payment"] = is_echoed("lan", PAYMENT_ENDPOINT, timeout=5)
open_flows("shop", ["127.0.0.1"], "127.0.0.1", 0)
results["table named"] = IS_CONTROL or is_reported("doctor", "connection tracking table is over")
report_verdict(
    all(results.values()) and fractions[0] < 0.9,
    f"the guests fill {fractions[0]:.0%} and {fractions[1]:.0%} of the table; {results}",
)
