"""ECONNREFUSED means a closed port, a denial or a limit (TCP-7), also while rules are restored.

Trigger: a server opens 300 IPv6 connections a second to a shop with an RTT of 20 ms. The
connector's firewall is reloaded 15 times with `nft flush ruleset`. The inventory has 4,200 shops.
Expected: each connect() succeeds, at worst after a retransmission. Two refusals are tolerated for
the race of microseconds in edges-7.
Failure: throughout the transaction that restores the table, the worker's probe finds the empty
table that this transaction creates and deletes. It injects the SYN, which draws a reset.
CONTROL=1 has no reload.
"""

import collections
import errno
import select
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict
from harness.cluster import build_topology, launch_cluster, run_operator_command
from harness.nodes import enter_namespace, fork_in_node, run_shell
from harness.sockets import start_socket_thread

ENDPOINT, INTERVAL_S, RELOAD_COUNT, RELOAD_INTERVAL_S = ("fd01:1::10", 7000), 0.0033, 15, 1.5
SHOP_COUNT = get_option("SHOP_COUNT", 4200)


def accept_connections(listener):
    while True:
        listener.accept()[0].close()


def open_connections(end_time):
    """Returns the number of connections with each result."""
    poller, clients, outcomes, due_time = select.epoll(), {}, collections.Counter(), 0
    while time.time() < end_time + 4:
        if due_time <= time.time() < end_time:
            due_time, client = (
                max(due_time + INTERVAL_S, time.time()),
                socket.socket(socket.AF_INET6),
            )
            client.setblocking(False)
            client.connect_ex(ENDPOINT)
            clients[client.fileno()] = client
            poller.register(client, select.EPOLLOUT)
        for descriptor, _ in poller.poll(0.001):
            with clients.pop(descriptor) as client:
                error = client.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
                outcomes[errno.errorcode.get(error, "connected")] += 1
    return outcomes


build_topology(shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False)
FORWARDING = "sysctl -qw net.ipv6.conf.all.forwarding=1"
for node, script in {
    "shop-1": f"{FORWARDING}; ip addr add fd01:1::1/64 dev lan0",
    "lan-1": "ip addr add fd01:1::10/64 dev eth0; ip -6 route add default via fd01:1::1",
    "connector-1": f"{FORWARDING}; ip addr add fd00:11::2/64 dev app0; "
    "ip route add fd00::/16 via fd00:11::1",
    "rt": f"{FORWARDING}; ip addr add fd00:5::1/64 dev app0; ip addr add fd00:11::1/64 dev dc1; "
    "ip route add fd01::/16 via fd00:11::2",
    "app": "ip addr add fd00:5::7/64 dev eth0; ip -6 route add default via fd00:5::1",
}.items():
    run_shell(node, script)
rows = [f"shop-{number},fd01:{number:x}::/64\n" for number in range(2, SHOP_COUNT + 1)]
Path(RUN_DIRECTORY, "d/shops.csv").write_text(
    "name,prefixes\nshop-1,10.128.0.0/24 fd01:1::/64\n" + "".join(rows)
)
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(policy.read_text().replace('"10.0.0.0/16"', '"10.0.0.0/16", "fd00::/16"'))
for command in "shops import shops.csv", "policy push policy.toml":
    assert run_operator_command(command)[0] == 0, f"set-up failed: {command}"
launch_cluster()
end_time = time.time() + 1 + RELOAD_COUNT * RELOAD_INTERVAL_S
with enter_namespace("lan-1"):
    server = socket.create_server(ENDPOINT, family=socket.AF_INET6, backlog=999)
get_outcomes = fork_in_node("app", open_connections, end_time)
start_socket_thread(accept_connections, server)
for _ in range(0 if IS_CONTROL else RELOAD_COUNT):
    time.sleep(RELOAD_INTERVAL_S)
    run_shell("connector-1", "nft flush ruleset")
outcomes = get_outcomes()
assert outcomes["connected"] > 1000, f"set-up failed: {dict(outcomes)}"
report_verdict(outcomes["ECONNREFUSED"] <= 2, f"connect(): {dict(outcomes)}")
