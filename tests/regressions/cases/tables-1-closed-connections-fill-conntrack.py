"""No device can fill the connection tracking table with closed connections.

Trigger: a shop has two LANs, so it tracks connections. One device opens as many short TCP
connections to a server in the other LAN as the table has entries. Each entry lasts for 120 s.
Expected: the table never fills, that device is not refused, and another device's payments work.
Failure: the table fills, and the kernel drops the first packet of every new flow.
CONTROL=1 opens a tenth of those connections. The case changes no limit of the host.
"""

import select
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import fork_in_node, run_shell
from harness.segmented_shop import build_segmented_shop
from harness.single_shop import (
    LAN_ADDRESS,
    PAYMENT_ENDPOINT,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

SERVER_PORTS = range(20000, 20064)


def open_connections(count):
    """Returns how many have succeeded before the first failure."""
    for index in range(count):
        with socket.socket() as client:
            client.settimeout(10)
            client.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            client.bind(("", 2000 + index // len(SERVER_PORTS)))
            try:
                client.connect((LAN_ADDRESS, SERVER_PORTS[index % len(SERVER_PORTS)]))
                client.recv(1)
            except OSError:
                return index
    return count


def close_accepted_connections():
    listeners = [socket.create_server(("", port)) for port in SERVER_PORTS]
    while True:
        for listener in listeners:
            select.select([listener], [], [])
            listener.accept()[0].close()


build_segmented_shop()
start_single_shop()
wait_until_connected()
capacity = int(run_shell("shop", "sysctl -n net.netfilter.nf_conntrack_max"))
assert capacity <= 1 << 20, f"set-up failed: nf_conntrack_max is {capacity}"
fork_in_node("lan", close_accepted_connections)
time.sleep(1)
expected_count = capacity // 10 if IS_CONTROL else capacity
opened_count = fork_in_node("guest", open_connections, expected_count)()
payment_count = sum(is_echoed("lan", PAYMENT_ENDPOINT, timeout=5) for _ in range(5))
entry_count = int(run_shell("shop", "sysctl -n net.netfilter.nf_conntrack_count"))
report_verdict(
    (opened_count, payment_count) == (expected_count, 5) and entry_count < 0.9 * capacity,
    f"{opened_count} of {expected_count} connections and {payment_count} of 5 payments work, with"
    f" {entry_count} of {capacity} entries",
)
