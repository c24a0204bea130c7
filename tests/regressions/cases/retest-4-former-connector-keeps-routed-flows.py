"""A routed flow follows a push that gives its service another connector (POOL-1, ACC-3, RT-4).

Trigger: no fault. A server and two shops send each other routed UDP. A push moves the service from
connector-1 to connector-2. Connector-1 keeps a second service. Both versions allow all flows.
Expected: each flow resumes within 2 s of the push, and each lost datagram draws an ICMP error.
Failure: connector-1 still claims the flows, and denies their packets for as long as they arrive.
CONTROL=1 has the same push, without the move.
"""

import itertools
import re
import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    get_lan_address,
    launch_cluster_on_slow_links,
    run_operator_command,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import (
    IP_RECVERR,
    open_socket,
    read_numbers,
    send_despite_errors,
    start_thread,
)

ADDRESSES = {"app": SERVER_ADDRESS, "lan-1": get_lan_address(1), "lan-2": get_lan_address(2)}
DIRECTIONS = [("app", "lan-1"), ("app", "lan-2"), ("lan-1", "lan-2"), ("lan-2", "lan-1")]
PUSH_AT_S, DURATION_S = 3, get_option("DURATION_S", 23)
SEND_INTERVAL_S, MAX_OUTAGE_S, MAX_SILENT_COUNT = 0.02, 2, 5
RULES = """
[[service]]
name = "second"
connectors = ["connector-1"]
prefixes = ["10.9.0.0/16"]

[[segment]]
name = "phones"

[[access]]
action = "allow"
from = ["phones"]
to = ["phones"]
"""


def push_policy(number):
    text = re.sub(r"connectors = \[.*\]", f'connectors = ["connector-{number}"]', policy_text)
    POLICY_PATH.write_text(text + RULES)
    assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"


def measure_longest_outage(received):
    numbers = [-1, *sorted(received), message_count]
    return round(max(b - a - 1 for a, b in itertools.pairwise(numbers)) * SEND_INTERVAL_S, 2)


uplink = ("fiber", 20, 20, False)
build_topology_with_uplinks([[uplink]] * 2, hub_count=2, connector_count=2, has_etcd=False)
POLICY_PATH = Path(RUN_DIRECTORY, "d/policy.toml")
policy_text = POLICY_PATH.read_text()
push_policy(1)
launch_cluster_on_slow_links()
flows = {}
for port, (source, destination) in enumerate(DIRECTIONS, 6000):
    sender, address = open_socket(source), (ADDRESSES[destination], port)
    sender.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
    received, refused = set(), set()
    start_thread(read_numbers, open_socket(destination, bind=address), 0, received)
    start_thread(read_numbers, sender, socket.MSG_ERRQUEUE, refused)
    flows[f"{source} to {destination}"] = sender, address, received, refused
message_count = round(DURATION_S / SEND_INTERVAL_S)
for number in range(message_count):
    if number == round(PUSH_AT_S / SEND_INTERVAL_S):
        start_thread(push_policy, 1 if IS_CONTROL else 2)
    for sender, address, _, _ in flows.values():
        send_despite_errors(sender, struct.pack("I", number).ljust(200), address)
    time.sleep(SEND_INTERVAL_S)
time.sleep(4)
outages = {name: measure_longest_outage(flow[2]) for name, flow in flows.items()}
silent_counts = {name: message_count - len(flow[2] | flow[3]) for name, flow in flows.items()}
report_verdict(
    max(outages.values()) <= MAX_OUTAGE_S and max(silent_counts.values()) <= MAX_SILENT_COUNT,
    f"longest outage in s: {outages}; discarded silently: {silent_counts}",
)
