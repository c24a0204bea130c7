"""A connector that returns after a long silence is found soon, also if only a third hub reaches it.

Trigger: the only connector of a service is cut off from all hubs for 40 s, while a till has an open
connection, and another service works. Then only a hub with which the shop has no tunnel reaches
the connector. CONTROL=1 restores all hubs.
Expected: the connection resumes after at most 10 s until the shop's next search, and 4 s until the
connector's next handshake. The case allows 20 s.
Failure: the pause between searches grows with the outage, up to 120 s.
"""

import re
import socket
import time
from pathlib import Path

from harness.case import (
    IS_CONTROL,
    RUN_DIRECTORY,
    get_error_name,
    get_option,
    report_verdict,
    wait_until,
)
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    drop_packets,
    launch_cluster,
    list_hubs,
    route_to_connectors,
    run_operator_command,
)
from harness.sockets import open_socket

OUTAGE_DURATION_S, MAX_DELAY_S = get_option("OUTAGE_S", 40), 20
HUBS = [f"hub-{number}" for number in range(1, 6)]
SERVICES = """connectors = ["connector-1"]
prefixes = ["10.0.0.0/16"]

[[service]]
name = "stock"
connectors = ["connector-2"]
prefixes = ["10.0.6.0/24"]
"""


def cut_leg(hub):
    pair = "172.21.1.1", f"172.20.{hub[-1]}.1"
    return drop_packets(*(f"ip saddr {a} ip daddr {b}" for a, b in (pair, pair[::-1])))


build_topology(
    shop_count=1,
    hub_count=len(HUBS),
    connector_count=2,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
)
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(re.sub(r"connectors = .*\nprefixes = .*\n", SERVICES, policy.read_text()))
assert run_operator_command("policy push policy.toml")[0] == 0
route_to_connectors([1])
launch_cluster(settling_time_s=5)
till = open_socket("lan-1", socket.SOCK_STREAM, timeout=60)
till.connect(ECHO_ENDPOINT)
restore_functions = {hub: cut_leg(hub) for hub in HUBS}
till.sendall(b"x")
time.sleep(OUTAGE_DURATION_S)
assert wait_until(lambda: len(list_hubs(1)) < len(HUBS), 10) is not None, "set-up failed: no pause"
for hub in HUBS if IS_CONTROL else [min(set(HUBS) - set(list_hubs(1)))]:
    restore_functions[hub]()
restored_at = time.monotonic()
try:
    outcome = "its echo" if till.recv(1) else "an end of stream"
except OSError as error:
    outcome = get_error_name(error)
delay_s = time.monotonic() - restored_at
report_verdict(
    outcome == "its echo" and delay_s < MAX_DELAY_S,
    f"the till got {outcome} {delay_s:.1f} s after the connector's return",
)
