"""A shop stays connected whatever subnet its uplink has.

Trigger: the shop's prefix is 10.128.0.0/16, and the subnet between the gateway and its carrier's
router, 10.128.255.0/24, lies within it. The reverse-path filter is loose, as systemd sets it.
The router then has to resolve the gateway's address again.
Expected: the gateway's host answers ARP, and payments continue.
Failure: the host ignores the router's ARP requests, so nothing reaches the shop.
CONTROL=1 gives the shop the prefix 10.128.0.0/17, which does not cover the uplink.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import get_longest_stall, open_stream

# With 0, the router's entry only ages.
IS_FLUSHED = get_option("FLUSH", 1)

build_single_shop()
run_shell("net", "ip addr flush dev shop0; ip addr add 10.128.255.1/24 dev shop0")
run_shell(
    "shop",
    "ip addr flush dev wan0; ip addr add 10.128.255.2/24 dev wan0; "
    "ip route replace default via 10.128.255.1; sysctl -qw net.ipv4.conf.all.rp_filter=2",
)
Path(RUN_DIRECTORY, "d/shops.csv").write_text(
    f"name,prefixes\nshop-1,10.128.0.0/{17 if IS_CONTROL else 16}\n"
)
run_on_hub("shops import shops.csv")
start_single_shop()
wait_until_connected()
read_times = open_stream("lan", "app", (SERVER_ADDRESS, 9000))
start_time = time.time()
if IS_FLUSHED:
    run_shell("net", "ip neigh flush dev shop0")
time.sleep(10 if IS_FLUSHED else 110)
stall_s = get_longest_stall(read_times, start_time)
entry = run_shell("net", "ip neigh show 10.128.255.2").strip()
report_verdict(stall_s < 3, f"longest stall {stall_s} s; the router's entry: {entry}")
