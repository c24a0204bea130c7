"""A firewall's `reject` resets no flow of a connector that reaches the hubs' TCP port 443.

Trigger: the only connector's host rejects the hubs' packets and drops its own for 35 s, which ends
the liveness connections. The rules are removed for 0.7 s, and return for 4 s, as when an operator
reloads a wrong firewall.
Expected: the connector still runs, so its connection stalls and continues.
Failure: the tunnel has worked in the gap, but no liveness connection has been opened. The hubs
take the second fault for an exit, and the shop resets the connection.
CONTROL=1 leaves out the gap.
"""

import socket
import time

from harness.case import IS_CONTROL, get_error_name, get_option, report_verdict
from harness.cluster import ECHO_ENDPOINT, build_topology, launch_cluster
from harness.nodes import run_shell
from harness.sockets import open_socket

HUBS, GAP_S = "172.20.0.0/16", get_option("GAP_S", 0.7)
RULES = (
    "add table ip fault; add chain ip fault input {type filter hook input priority 0;}; "
    "add chain ip fault output {type filter hook output priority 0;}; "
    f"add rule ip fault input ip saddr {HUBS} ip protocol tcp reject with tcp reset; "
    f"add rule ip fault input ip saddr {HUBS} reject; "
    f"add rule ip fault output ip daddr {HUBS} ip protocol udp drop"
)


def reject_hubs(duration_s):
    run_shell("connector-1", f"nft '{RULES}'")
    time.sleep(duration_s)
    run_shell("connector-1", "nft delete table ip fault")


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
till = open_socket("lan-1", socket.SOCK_STREAM, timeout=20)
till.connect(ECHO_ENDPOINT)
if IS_CONTROL:
    reject_hubs(40)
else:
    reject_hubs(35)
    time.sleep(GAP_S)
    reject_hubs(4)
try:
    till.sendall(b"x")
    outcome = "an answer" if till.recv(1) else "EOF"
except OSError as error:
    outcome = get_error_name(error)
report_verdict(outcome == "an answer", f"the till got {outcome}")
