"""While a version is staged, `explain` gives the class that a flow between two shops really gets.

Trigger: the candidate makes UDP to port 7000 voice, and only shop 1 is a canary. A phone there
calls that port in shop 2, whose process is then paused for 0.6 s.
Expected: if `explain` says "dropped at 150 ms", no datagram arrives late. Otherwise it gives the
class of each hop.
Failure: it says so, but the second hop has the stable text's class, bulk, and no age limit.
CONTROL=1 makes both shops canaries.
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
from harness.sockets import SO_TIMESTAMPNS, open_socket, record_ages, start_socket_thread

CALLER, CALLEE = (get_lan_address(1), 7002), (get_lan_address(2), 7000)
# Far above 150 ms, so that a pause of the test's own sender cannot fail the test.
MAX_AGE = 0.4
ACCESS_RULE = """
[[segment]]
name = "phones"

[[access]]
action = "allow"
from = ["phones"]
to = ["phones"]
"""
CLASS_RULE = """
[[rule]]
protocol = "udp"
ports = [7000]
class = "voice"
"""


def send_call(phone, destination):
    while True:
        phone.sendto(struct.pack("d", time.time()) + bytes(164), destination)
        time.sleep(0.02)


build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(policy.read_text() + ACCESS_RULE)
assert run_operator_command("policy push policy.toml")[0] == 0
policy.write_text(policy.read_text() + CLASS_RULE)
canaries = "--shop shop-1" + " --shop shop-2" * IS_CONTROL
assert run_operator_command(f"policy push policy.toml {canaries} --hold")[0] == 0
launch_cluster()
output = run_operator_command(f"explain --from {CALLER[0]} --to {CALLEE[0]}:7000 --protocol udp")[1]
is_realtime = "dropped at 150 ms" in output
caller, callee = open_socket("lan-1", bind=CALLER), open_socket("lan-2", bind=CALLEE)
ages = {"to the callee": [], "to the caller": []}
for phone, phone_ages in zip((callee, caller), ages.values(), strict=True):
    phone.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    start_socket_thread(record_ages, phone, phone_ages)
start_socket_thread(send_call, caller, CALLEE)
time.sleep(0.5)
start_socket_thread(send_call, callee, CALLER)
time.sleep(3)
signal_gateway("shop-2", signal.SIGSTOP)
time.sleep(0.6)
signal_gateway("shop-2", signal.SIGCONT)
time.sleep(2)
assert min(map(len, ages.values())) > 100, "set-up failed: the call did not arrive"
oldest_ms = {direction: round(max(values) * 1000) for direction, values in ages.items()}
shows_both_hops = "class:   voice" in output and "class bulk" in output
report_verdict(
    max(oldest_ms.values()) < MAX_AGE * 1000 if is_realtime else shows_both_hops,
    f"explain says real-time: {is_realtime}; the oldest datagram in ms: {oldest_ms}",
)
