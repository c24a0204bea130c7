"""Calls work while an uplink's age bound is under 140 ms; after fiber fails, LTE keeps them.

Trigger: a shop has fiber (RTT 20 ms), metered LTE (60 ms) and satellite (600 ms, not metered,
the default). The fiber fails during a call.
Expected: the call continues on LTE, the only permitted uplink that works for calls.
Failure: voice moves to the satellite, which cannot carry it, and every datagram is refused
until the fiber returns.
CONTROL=1 leaves the satellite out.
"""

import contextlib
import socket
import time

from harness.case import BINARY, IS_CONTROL, report_verdict, wait_until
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

# The value of --uplink, and the one-way delay in milliseconds.
UPLINKS = [("fiber=wan0", 10), ("lte=wan1,metered", 30), ("satellite=wan2", 300)][
    : 2 if IS_CONTROL else 3
]
SERVER, DATAGRAM_COUNT, MIN_DELIVERED_COUNT, SO_RCVBUFFORCE = (SERVER_ADDRESS, 15000), 250, 200, 33


def build_topology():
    for node in ["lan", "shop", "net", "hub", "dc", "app"]:
        add_node(node)
    connect_nodes("lan", "eth0", LAN_ADDRESS, "shop", "lan0", "10.128.0.1")
    connect_nodes("hub", "eth0", "192.0.2.1", "net", "hub0", "192.0.2.254")
    connect_nodes("dc", "eth0", "203.0.113.1", "net", "dc0", "203.0.113.254")
    connect_nodes("app", "eth0", SERVER_ADDRESS, "dc", "app0", "10.0.5.1")
    for index, (_, delay_ms) in enumerate(UPLINKS):
        start_process(
            "net",
            build_delay_line(),
            NAMESPACE_PATHS["shop"],
            f"wan{index}",
            NAMESPACE_PATHS["net"],
            f"shop{index}",
            str(delay_ms),
            "20",
            "300",
        )
        assert (
            wait_until(lambda index=index: f"shop{index}" in run_shell("net", "ip link"), 5)
            is not None
        )
        run_shell(
            "net", f"ip addr add 172.22.{index}.254/24 dev shop{index}; ip link set shop{index} up"
        )
        run_shell(
            "shop",
            f"ip addr add 172.22.{index}.2/24 dev wan{index}; ip link set wan{index} up; "
            f"ip route add default via 172.22.{index}.254 metric {index + 1}",
        )
    run_shell(
        "hub",
        f"'{BINARY}' init d --hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 --lan"
        " lan0 " + " ".join(f"--uplink {uplink}" for uplink, _ in UPLINKS),
    )


def count_delivered_datagrams():
    for _ in range(DATAGRAM_COUNT):
        phone.sendto(bytes(172), SERVER)
        time.sleep(0.02)
    count = 0
    with contextlib.suppress(TimeoutError):
        while server.recv(200):
            count += 1
    return count


build_topology()
start_single_shop()
wait_until_connected()
phone, server = open_socket("lan"), open_socket("app", bind=SERVER, timeout=0.3)
server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20)
assert count_delivered_datagrams() >= MIN_DELIVERED_COUNT, (
    "set-up failed: the call does not work on fiber"
)
run_shell("shop", "ip link set wan0 down")
count_delivered_datagrams()  # The failover may take these 5 s.
delivered_count = count_delivered_datagrams()
report_verdict(
    delivered_count >= MIN_DELIVERED_COUNT,
    f"{delivered_count} of {DATAGRAM_COUNT} datagrams delivered, from 5 s after the fiber failed",
)
