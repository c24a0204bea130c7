"""The connections of an exited connector are reset within 2 s.

Trigger: for 35 s, a firewall between the connector and the hubs rejects TCP port 443. The tunnels
use UDP, and work throughout. The connector is killed 2 s after the rule is removed.
Expected: the till's open connection is reset. The case allows 10 s.
Failure: the hubs have lost the liveness connection, but keep its last state, `Running`. They never
report the exit, so the connection hangs until the timeout of 15 minutes.
CONTROL=1 leaves out the firewall rule.
"""

import socket
import time

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.cluster import ECHO_ENDPOINT, build_topology, kill_gateway, launch_cluster
from harness.nodes import run_shell
from harness.sockets import open_socket

REJECT_DURATION_S, RESET_TIMEOUT_S = 35, 10
REJECT_RULES = (
    "add table ip fault; add chain ip fault forwarded {type filter hook forward priority 0;}; "
    "add rule ip fault forwarded tcp dport 443 reject with tcp reset; "
    "add rule ip fault forwarded tcp sport 443 reject with tcp reset"
)


def exchange_byte(connection):
    """Returns "echoed", "end of stream" or the name of the error."""
    try:
        connection.sendall(b"x")
        return "echoed" if connection.recv(1) else "end of stream"
    except OSError as error:
        return get_error_name(error)


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
till = open_socket("lan-1", socket.SOCK_STREAM, timeout=RESET_TIMEOUT_S)
till.connect(ECHO_ENDPOINT)
if not IS_CONTROL:
    run_shell("net", f"nft '{REJECT_RULES}'")
    time.sleep(REJECT_DURATION_S)
    run_shell("net", "nft delete table ip fault")
time.sleep(2)
assert exchange_byte(till) == "echoed", "set-up failed: the connection ended before the exit"
kill_gateway("connector-1")
killed_at = time.monotonic()
outcome = exchange_byte(till)
report_verdict(
    outcome == "ECONNRESET",
    f"the till saw {outcome} {time.monotonic() - killed_at:.1f} s after the connector's exit",
)
