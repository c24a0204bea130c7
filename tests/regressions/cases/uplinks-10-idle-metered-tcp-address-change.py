"""An idle metered shop on the TCP fallback is unreachable for over 3 s after its address changes.

Trigger: the shop's only uplink is metered, has an RTT of 140 ms, and blocks UDP. The shop is
idle, its address changes, and the server sends on an open SIP connection. Repeated five times.
Expected: the bytes arrive within 3 s (promised up to an RTT of 150 ms, and "all promises hold
on TCP").
Failure: 3.3 to 4 s.
CONTROL=1 permits UDP.
"""

import atexit
import socket
import time

from harness.case import BINARY, IS_CONTROL, kill_children, report_verdict
from harness.nodes import (
    NAMESPACE_PATHS,
    add_node,
    build_delay_line,
    connect_nodes,
    run_shell,
    start_process,
)
from harness.single_shop import LAN_ADDRESS, SERVER_ADDRESS, start_single_shop, wait_until_connected
from harness.sockets import open_socket

MAX_STALL_S = 3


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


build_deployment("lte=wan0,metered", one_way_ms=70)
if not IS_CONTROL:
    add_firewall("iifname up0 meta l4proto udp drop;")
start_single_shop()
wait_until_connected()
listener = open_socket("app", socket.SOCK_STREAM, (SERVER_ADDRESS, 5061))
listener.listen()
client = open_socket("lan", socket.SOCK_STREAM, timeout=20)
client.connect((SERVER_ADDRESS, 5061))
server = listener.accept()[0]

stalls = []
for index in range(5):
    time.sleep(6 + 0.4 * index)
    run_shell(
        "shop",
        f"ip addr del 172.22.0.{index + 2}/24 dev wan0; ip addr add 172.22.0.{index + 3}/24 dev"
        " wan0; ip route replace default via 172.22.0.254",
    )
    started_at = time.monotonic()
    server.send(b"request")
    assert client.recv(100) == b"request"
    stalls.append(round(time.monotonic() - started_at, 2))
report_verdict(
    max(stalls) <= MAX_STALL_S, f"seconds until the shop is reachable after each change: {stalls}"
)
