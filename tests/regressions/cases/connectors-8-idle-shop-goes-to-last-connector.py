"""Packets for an idle shop on a metered uplink bypass the connector that has its session and its
flows.

Trigger: a pool of two connectors, and a shop whose only uplink is metered and has been idle for
8 s. No fault. CASE=reply (the default): a phone sends a SIP request, and the server answers at
once. The policy is the default. CASE=rules: the same, with an access rule that lets only the
shop open flows. CASE=drain: the shop's second connector is draining, and the data centre
connects to a device.
CONTROL=1 leaves the uplink unmetered.
Expected: a reply goes to the connector that knows its flow. A new flow goes to the first
connector that has a tunnel to the shop and is not shutting down.
Failure: the first connector takes its idle session for dead, and passes the packet to the last
connector. That one has no path to the shop yet, or denies the reply as a new flow, or is
draining; it refuses the packet.
"""

import atexit
import contextlib
import errno
import signal
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict, wait_until
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    get_lan_address,
    get_published_metric,
    kill_gateway,
    launch_gateway,
    list_gateways,
    route_to_connectors,
    run_operator_command,
    signal_gateway,
)
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import open_socket, start_echo_server

CASE = get_option("CASE", "reply")
IDLE_SECONDS, SERVER, DEVICE_SERVICE = 8, (SERVER_ADDRESS, 5060), (get_lan_address(1), 2222)
ONLY_SHOP_OPENS = '\n[[access]]\naction = "deny"\nfrom = ["datacentre"]\n'


def send_reply(server, phone):
    server.send(b"reply")
    with contextlib.suppress(TimeoutError):
        return "ok" if phone.recv(99) == b"reply" else "wrong datagram"
    return errno.errorcode.get(
        server.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR), "not delivered"
    )


def send_request_and_replies():
    with (
        open_socket("app", bind=SERVER, timeout=3) as server,
        open_socket("lan-1", timeout=3) as phone,
    ):
        phone.sendto(b"request", SERVER)
        server.connect(server.recvfrom(99)[1])
        immediate_outcome = send_reply(server, phone)
        time.sleep(IDLE_SECONDS)
        return {
            "immediate reply": immediate_outcome,
            f"reply after {IDLE_SECONDS} s": send_reply(server, phone),
        }


def connect_during_drain():
    start_echo_server("lan-1", DEVICE_SERVICE)
    local_client = open_socket(
        f"connector-{second}", socket.SOCK_STREAM, (f"10.0.{10 + second}.2", 0), timeout=5
    )
    local_client.connect(DEVICE_SERVICE)  # An open connection makes the drain last 30 s.
    signal_gateway(f"connector-{second}", signal.SIGTERM)
    outcomes = {}
    for number in 1, 2, 3:
        time.sleep(IDLE_SECONDS)
        with open_socket("app", socket.SOCK_STREAM, timeout=3) as connection:
            outcomes[f"connection {number}"] = errno.errorcode.get(
                connection.connect_ex(DEVICE_SERVICE), "ok"
            )
    return outcomes


build_topology(shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
edit_config("shop-1", "metered = false", "metered = false" if IS_CONTROL else "metered = true")
if CASE == "rules":
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
        file.write(ONLY_SHOP_OPENS)
    assert run_operator_command("policy push policy.toml")[0] == 0
for gateway in list_gateways():
    if gateway == "shop-1":
        time.sleep(2)  # A shop that starts before the connectors can have a session with each.
    launch_gateway(gateway)
assert wait_until(lambda: sorted(map(get_published_metric, (1, 2))) == [10, 20], 15) is not None
first, second = sorted((1, 2), key=get_published_metric)
route_to_connectors([first])
time.sleep(IDLE_SECONDS + 2)
outcomes = connect_during_drain() if CASE == "drain" else send_request_and_replies()
report_verdict(set(outcomes.values()) == {"ok"}, f"{CASE}: {outcomes}")
