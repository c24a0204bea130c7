"""After 1 s of silence from its connector, a call moves to another connector of its service.

Trigger: the call's service has two connectors. A second service, which carries no traffic, has
only the connector that the call uses. That connector is then cut off.
Expected: the call continues through the other connector, as new calls do.
Failure: every datagram of the call is refused for as long as the fault lasts.
CONTROL=1 gives the second service both connectors.
"""

import contextlib
import json
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, get_status, launch_cluster, run_operator_command
from harness.nodes import set_node_cut
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket

SERVER, DATAGRAM_COUNT, MIN_DELIVERED_COUNT, SO_RCVBUFFORCE = (SERVER_ADDRESS, 15000), 250, 200, 33


def count_delivered_datagrams(phone):
    """Sends for 5 s."""
    for _ in range(DATAGRAM_COUNT):
        phone.sendto(bytes(172), SERVER)
        time.sleep(0.02)
    count = 0
    with contextlib.suppress(TimeoutError):
        while server.recv(200):
            count += 1
    return count


def find_call_connector():
    sessions = get_status("shop-1")["workers"][0]["sessions"]
    return max(sessions, key=lambda session: session["flow_count"])["peer"]


def add_service(connectors):
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
        file.write(
            f'\n[[service]]\nname = "archive"\nconnectors = {json.dumps(connectors)}\nprefixes ='
            ' ["10.1.0.0/16"]\n'
        )
    assert run_operator_command("policy push policy.toml")[0] == 0
    assert run_operator_command("policy status --wait 20s")[0] == 0


build_topology(
    shop_count=1,
    hub_count=2,
    connector_count=2,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    connector_workers=1,
)
launch_cluster()
phone, server = open_socket("lan-1"), open_socket("app", bind=SERVER, timeout=0.3)
server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20)
assert count_delivered_datagrams(phone) >= MIN_DELIVERED_COUNT, (
    "set-up failed: the call does not work"
)
connector = find_call_connector()
add_service(["connector-1", "connector-2"] if IS_CONTROL else [connector])
assert count_delivered_datagrams(phone) >= MIN_DELIVERED_COUNT, (
    "set-up failed: the push broke the call"
)

set_node_cut(connector)
count_delivered_datagrams(phone)  # The move may take these 5 s.
old_call_count = count_delivered_datagrams(phone)
new_call_count = count_delivered_datagrams(open_socket("lan-1"))
report_verdict(
    old_call_count >= MIN_DELIVERED_COUNT,
    f"from 5 s after the cut, the call delivered {old_call_count} of {DATAGRAM_COUNT} datagrams, "
    f"and a new call {new_call_count}",
)
