"""A reply that matches a real-time rule makes its flow real-time (docs/policy.md, "Replies"; B2).

Trigger: the access rules let the shop open flows to the data centre, and deny all else. A phone
sends unmarked UDP, and the server answers with DSCP 46. The shop then pauses for 0.4 s.
Expected: no datagram of the server is delivered older than 150 ms.
Failure: the flow stays routed bulk, because the reply's class is looked up as if the server had
opened the flow, which the access rules deny.
CONTROL=1 has no access rules.
"""

import signal
import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    build_topology,
    get_lan_address,
    launch_cluster,
    run_operator_command,
    signal_gateway,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import SO_TIMESTAMPNS, open_socket, record_ages, start_socket_thread

PHONE, SERVER, VOICE_DSCP = (get_lan_address(1), 40005), (SERVER_ADDRESS, 40006), 46
ACCESS_RULES = """
[[segment]]
name = "lan"
[[access]]
action = "allow"
from = ["lan"]
to = ["datacentre"]
[[access]]
action = "deny"
"""

build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, connector_workers=1
)
if not IS_CONTROL:
    with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
        policy.write(ACCESS_RULES)
    assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster()
phone, server, ages = open_socket("lan-1", bind=PHONE), open_socket("app", bind=SERVER), []
phone.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
server.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VOICE_DSCP << 2)
start_socket_thread(record_ages, phone, ages)
for number in range(250):
    phone.sendto(bytes(160), SERVER)
    if number >= 25:
        server.sendto(struct.pack("d", time.time()) + bytes(152), PHONE)
    if number in (150, 170):
        signal_gateway("shop-1", signal.SIGSTOP if number == 150 else signal.SIGCONT)
    time.sleep(0.02)
assert len(ages) > 150, "set-up failed: the replies do not arrive"
late_count = sum(age > 0.15 for age in ages)
report_verdict(late_count == 0, f"{late_count} late datagrams, the oldest {max(ages):.3f} s")
