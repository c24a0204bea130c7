"""A firewall on a connector's host that rejects the hubs in both directions resets live flows.

Trigger: a pool of two connectors. For 5 s, the host of the shop's connector rejects all packets
from and to the hubs with ICMP port-unreachable errors. CONTROL=1 drops them instead.
The hubs have no TCP listener, so the connector has no liveness connection.
Expected: the connector still runs, as the other one knows, so its connection stalls and continues.
Failure: the hubs take the errors and the silence for an exit, and the shop resets the connection.
"""

import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, get_option, report_verdict
from harness.cluster import ECHO_ENDPOINT, build_topology, find_preferred_connector, launch_cluster
from harness.nodes import run_shell
from harness.sockets import open_socket

CONNECTOR_COUNT = get_option("CONNECTOR_COUNT", 2)
VERDICT, HUBS = "drop" if IS_CONTROL else "reject", "172.20.0.0/16"
RULES = f"""nft 'table ip fault {{
chain input {{ type filter hook input priority 0; ip saddr {HUBS} {VERDICT}; }};
chain output {{ type filter hook output priority 0; ip daddr {HUBS} ip protocol udp drop; }}; }}'"""

build_topology(
    shop_count=1, connector_count=CONNECTOR_COUNT, has_etcd=False, has_lte=False, has_delay=False
)
if not get_option("HAS_TCP_LISTENER", 0):
    for path in Path(RUN_DIRECTORY).glob("d/hub-*/config.toml"):
        path.write_text(f"tcp_listen = []\n{path.read_text()}")
launch_cluster()
connector = f"connector-{find_preferred_connector(1)}"
connection = open_socket("lan-1", socket.SOCK_STREAM, timeout=15)
connection.connect(ECHO_ENDPOINT)
run_shell(connector, RULES)
time.sleep(5)
run_shell(connector, "nft delete table ip fault")
try:
    connection.sendall(b"x")
    outcome = "ok" if connection.recv(1) == b"x" else "EOF"
except OSError as error:
    outcome = get_error_name(error)
report_verdict(outcome == "ok", f"a message on the open connection after the fault: {outcome}")
