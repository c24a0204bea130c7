"""The opener of a denied flow gets ICMP "administratively prohibited" (ACC-3), also in a call.

Trigger: phones may call phones in other shops. One sends real-time UDP to a till there.
Expected: that error, which the connector sends for routed UDP (docs/policy.md, "Between shops").
Failure: the connector resets the flow, and the shop reports "host unreachable". A socket without
IP_RECVERR sees nothing, and one with it takes the denial for an outage.
CONTROL=1 sends routed UDP.
"""

import collections
import contextlib
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, launch_cluster, run_operator_command
from harness.sockets import IP_RECVERR, open_socket, send_despite_errors

TILL, DATAGRAM_COUNT = ("10.128.1.70", 7000 if IS_CONTROL else 15000), 100
CODE_NAMES, CODE_OFFSET = {1: "host unreachable", 13: "prohibited"}, 6
RULES = """
[[segment]]
name = "phones"
hosts = ["2-63"]

[[access]]
action = "allow"
from = ["phones"]
to = ["phones"]
"""

build_topology(shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False)
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(policy.read_text() + RULES)
assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
launch_cluster()
phone, counts = open_socket("lan-1", timeout=0), collections.Counter()
phone.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
for _ in range(DATAGRAM_COUNT):
    send_despite_errors(phone, b"voice", TILL)
    time.sleep(0.02)
time.sleep(2)
with contextlib.suppress(BlockingIOError):
    while True:
        code = phone.recvmsg(99, 512, socket.MSG_ERRQUEUE)[1][0][2][CODE_OFFSET]
        counts[CODE_NAMES.get(code, code)] += 1
report_verdict(counts["prohibited"] > 0, f"errors for {DATAGRAM_COUNT} datagrams: {dict(counts)}")
