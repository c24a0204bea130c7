"""Guests' IPv6 is silently dropped if the preferred uplink has only IPv4, although another
permitted one has IPv6.

Trigger: the fiber has only IPv4, LTE has both families, and the rule has the default order of
links.
Expected: the connection opens through LTE ("the preferred working uplink"), or is refused with
an ICMP error.
Failure: it times out.
CONTROL=1 prefers LTE.
"""

import socket
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import connect_nodes, enter_namespace, run_shell
from harness.single_shop import build_single_shop, start_single_shop, wait_until_connected

LINKS = '["lte", "fiber"]' if IS_CONTROL else '["fiber", "lte"]'

build_single_shop(
    "--hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 --uplink fiber=wan0 --uplink"
    " lte=wan1"
)
connect_nodes("shop", "wan1", "172.22.1.2", "net", "shop1", "172.22.1.254", metric=2)
run_shell(
    "net", "ip addr add 2001:db8:1::1/128 dev lo; ip addr add 2001:db8:2::fe/64 dev shop1 nodad"
)
run_shell(
    "shop",
    "sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add fd00:128::1/64 dev lan0 nodad; "
    "ip addr add 2001:db8:2::2/64 dev wan1 nodad; ip -6 route add default via 2001:db8:2::fe",
)
run_shell(
    "lan", "ip addr add fd00:128::a/64 dev eth0 nodad; ip -6 route add default via fd00:128::1"
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(
        '\n[[segment]]\nname = "guests"\nprefix_positions = [1, 2]\n\n'
        f'[[breakout]]\nfrom = ["guests"]\nlinks = {LINKS}\nprefixes = ["2001:db8:1::/64"]\n'
    )
run_shell(
    "hub",
    f"cd d; sed -i 's#10.128.0.0/24#10.128.0.0/24 fd00:128::/64#' shops.csv; '{BINARY}' shops"
    f" import shops.csv; '{BINARY}' policy push policy.toml",
)
start_single_shop()
wait_until_connected()
time.sleep(2)

with enter_namespace("net"):
    listener = socket.create_server(("::", 443), family=socket.AF_INET6)
with enter_namespace("lan"):
    client = socket.socket(socket.AF_INET6)
client.settimeout(10)
try:
    client.connect(("2001:db8:1::1", 443))
    report_verdict(True, "the connection opened")
except TimeoutError:
    report_verdict(False, "no answer and no ICMP error in 10 s")
except OSError as error:
    report_verdict(True, f"the connection was refused: {error}")
