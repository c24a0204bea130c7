"""Behind a firewall that blocks a UDP flow after its first packets, a shop never falls back, and
is cut off.

Trigger: the firewall passes 8 packets of each UDP flow and drops the rest, as one that
classifies applications does. TCP port 443 is open.
Expected: the uplink moves to TCP, and payments work.
Failure: no payment in 30 s. The shop changes its source port for ever, and the status shows its
paths as up on UDP.
CONTROL=1 drops UDP from the first packet.
"""

import atexit
import json
import os
import time

from harness.case import BINARY, IS_CONTROL, kill_children, report_verdict, wait_until
from harness.cluster import run_operator_command
from harness.nodes import (
    NAMESPACE_PATHS,
    add_node,
    build_delay_line,
    connect_nodes,
    run_shell,
    start_process,
)
from harness.single_shop import LAN_ADDRESS, PAYMENT_ENDPOINT, SERVER_ADDRESS, start_single_shop
from harness.sockets import is_echoed, start_echo_server

PASSED_PACKET_COUNT = 0 if IS_CONTROL else int(os.environ.get("PASSED_PACKET_COUNT", 8))


def build_deployment(uplink, one_way_ms):
    """lan - shop - net (NAT) - hubs and connector. The shop's only uplink is a delay line."""
    for node in ["lan", "shop", "net", "hub", "dc", "app"]:
        add_node(node)
    atexit.register(kill_children)
    connect_nodes("lan", "eth0", LAN_ADDRESS, "shop", "lan0", "10.128.0.1")
    connect_nodes("hub", "eth0", "192.0.2.1", "net", "hub0", "192.0.2.254")
    connect_nodes("dc", "eth0", "203.0.113.1", "net", "dc0", "203.0.113.254")
    connect_nodes("app", "eth0", SERVER_ADDRESS, "dc", "app0", "10.0.5.1")
    start_process(
        "net",
        build_delay_line(),
        NAMESPACE_PATHS["shop"],
        "wan0",
        NAMESPACE_PATHS["net"],
        "up0",
        str(one_way_ms),
        "20",
        "200",
    )
    time.sleep(0.5)
    run_shell("net", "ip addr add 172.22.0.254/24 dev up0; ip link set up0 up")
    run_shell(
        "net",
        "nft 'table ip nat { chain translate { type nat hook postrouting priority 100; iifname up0"
        " masquerade; }; }'",
    )
    run_shell(
        "shop",
        "ip addr add 172.22.0.2/24 dev wan0; ip link set wan0 up; ip route add default via"
        " 172.22.0.254",
    )
    run_shell(
        "hub",
        f"ip addr add 192.0.2.2/24 dev eth0; '{BINARY}' init d --hub 192.0.2.1:7000 --hub"
        f" 192.0.2.2:7000 --service 10.0.0.0/16 --uplink {uplink} --lan lan0 2>&1",
    )


def add_firewall(rules):
    run_shell(
        "net",
        f"nft 'table ip firewall {{ chain filter {{ type filter hook forward priority 0; {rules}"
        " }; }'",
    )


build_deployment("fiber=wan0", one_way_ms=10)
run_shell("net", "sysctl -qw net.netfilter.nf_conntrack_acct=1")
add_firewall(
    "".join(
        f"{side} up0 meta l4proto udp ct packets > {PASSED_PACKET_COUNT} drop;"
        for side in ("iifname", "oifname")
    )
)
start_single_shop()
start_echo_server("app", PAYMENT_ENDPOINT)

seconds = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT, timeout=2), 30)
tunnels = json.loads(run_operator_command("status --json --config shop-1/config.toml", "shop")[1])[
    0
]["workers"][0]["tunnels"]
paths = [
    f"{path['state']} on {path['transport']}" for tunnel in tunnels for path in tunnel["paths"]
]
report_verdict(
    seconds is not None and seconds < 15,
    f"first payment after {seconds} s (limit 15); paths: {paths}",
)
