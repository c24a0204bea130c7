"""A real-time datagram between two shops has 150 ms for the whole way.

Trigger: a rule with opened_by = "shop" makes UDP to port 7000 voice. A phone in shop 1 sends to
that port in shop 2, and `nestgate explain` says "dropped at 150 ms". Shop 2's process is then
paused for 0.6 s.
Expected: the datagrams of the pause are dropped.
Failure: they arrive up to 600 ms old. The connector classifies the second hop anew, as opened
by a service, and routes it as bulk.
CONTROL=1 leaves `opened_by` out of the rule.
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
from harness.sockets import open_socket, record_ages, start_socket_thread

RECEIVER, SO_TIMESTAMPNS = (get_lan_address(2), 7000), 35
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
name = "intercom"
protocol = "udp"
ports = [7000]
class = "voice"
""" + ("" if IS_CONTROL else 'opened_by = "shop"\n')


def send_call(phone):
    while True:
        phone.sendto(struct.pack("d", time.time()) + bytes(164), RECEIVER)
        time.sleep(0.02)


build_topology(
    shop_count=2,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    connector_workers=1,
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
    file.write(RULES)
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster()
is_realtime = (
    "150 ms"
    in run_operator_command(
        f"explain --from {get_lan_address(1)} --to {get_lan_address(2)}:7000 --protocol udp"
    )[1]
)
receiver, ages = open_socket("lan-2", bind=RECEIVER), []
receiver.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
start_socket_thread(record_ages, receiver, ages)
start_socket_thread(send_call, open_socket("lan-1"))
time.sleep(3)
signal_gateway("shop-2", signal.SIGSTOP)
time.sleep(0.6)
signal_gateway("shop-2", signal.SIGCONT)
time.sleep(2)
assert len(ages) > 100, "set-up failed: the call did not arrive"
late_count = sum(age > MAX_AGE for age in ages)
report_verdict(
    late_count == 0 and is_realtime,
    f"explain says real-time: {is_realtime}; {late_count} datagrams older than {MAX_AGE * 1000:.0f}"
    f" ms, the oldest {max(ages) * 1000:.0f} ms",
)
