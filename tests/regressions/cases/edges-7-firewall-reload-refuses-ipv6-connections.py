"""ECONNREFUSED means a closed port, a denial or a limit; a running gateway restores its rules.

Trigger: a till opens IPv6 connections to an open port in a loop, and the shop's firewall is
reloaded ten times with `nft flush ruleset`.
Expected: each connect() succeeds, at worst after a retransmission, as in IPv4.
Failure: the worker injects a SYN while no TPROXY rule exists, and the kernel answers it with a
reset. A refusal of a connection that starts after a flush is an error, not that failure.
CONTROL=1 has no reload.
"""

import collections
import socket
import threading
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, report_verdict
from harness.nodes import enter_namespace, run_shell
from harness.single_shop import (
    INIT_OPTIONS,
    build_single_shop,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import start_socket_thread, start_thread

ENDPOINT = ("fd00:5::7", 8583)
outcomes, is_finished = [], threading.Event()


def open_ipv6_socket(node):
    with enter_namespace(node):
        return socket.socket(socket.AF_INET6)


def accept_connections():
    while True:
        listener.accept()[0].close()


def run_till():
    while not is_finished.wait(0.01):
        try:
            with open_ipv6_socket("lan") as client:
                client.settimeout(10)
                client.connect(ENDPOINT)
            outcomes.append("connected")
        except OSError as error:
            outcomes.append(get_error_name(error))


build_single_shop(f"{INIT_OPTIONS} --service fd00:5::/64")
run_shell("shop", "sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add fd01:1::1/64 dev lan0")
run_shell("lan", "ip addr add fd01:1::10/64 dev eth0; ip -6 route add default via fd01:1::1")
run_shell("dc", "sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add fd00:5::1/64 dev app0")
run_shell("app", "ip addr add fd00:5::7/64 dev eth0; ip -6 route add default via fd00:5::1")
Path(RUN_DIRECTORY, "d/shops.csv").write_text("name,prefixes\nshop-1,10.128.0.0/24 fd01:1::/64\n")
run_on_hub("shops import shops.csv")
start_single_shop()
wait_until_connected()
listener = open_ipv6_socket("app")
listener.bind(ENDPOINT)
listener.listen(999)
start_socket_thread(accept_connections)

for _ in range(0 if IS_CONTROL else 5):
    with open_ipv6_socket("lan") as client:
        client.settimeout(10)
        run_shell("shop", "nft flush ruleset")
        client.connect(ENDPOINT)

tills = [start_thread(run_till) for _ in range(4)]
for _ in range(10):
    time.sleep(1.2)
    if not IS_CONTROL:
        run_shell("shop", "nft flush ruleset")
is_finished.set()
for till in tills:
    till.join()
report_verdict(set(outcomes) == {"connected"}, f"connect(): {dict(collections.Counter(outcomes))}")
