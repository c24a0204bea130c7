"""A call between two shops has the opener's class in both, also if a service's prefix covers them.

Trigger: the service is 10.0.0.0/8, and a rule with opened_by = "shop" makes UDP to port 7000 voice.
A phone in shop 1 calls that port in shop 2, and `nestgate explain` says "dropped at 150 ms". Shop
2's process is then paused for 0.6 s.
Expected: no datagram of the pause arrives late, in either direction.
Failure: shop 2 takes the call for a flow from the service, and sends its replies as bulk, with no
age limit.
CONTROL=1 keeps the service at 10.0.0.0/16.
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
RULES = """
[[segment]]
name = "phones"

[[access]]
action = "allow"
from = ["phones"]
to = ["phones"]

[[rule]]
protocol = "udp"
ports = [7000]
opened_by = "shop"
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
prefix = "10.0.0.0/16" if IS_CONTROL else "10.0.0.0/8"
policy.write_text(policy.read_text().replace("10.0.0.0/16", prefix) + RULES)
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster()
output = run_operator_command(f"explain --from {CALLER[0]} --to {CALLEE[0]}:7000 --protocol udp")[1]
assert "dropped at 150 ms" in output, f"set-up failed: {output}"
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
report_verdict(max(oldest_ms.values()) < MAX_AGE * 1000, f"the oldest datagram in ms: {oldest_ms}")
