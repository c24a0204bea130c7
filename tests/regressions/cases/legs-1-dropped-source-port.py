"""A connector changes its source port when the network drops it, as a shop does.

Trigger: a router between a pool of two connectors and the hubs drops the first connector's UDP
source ports in both directions. Other ports work. The shop has an open connection through it.
CONTROL=1 drops an unused port.
Expected: the connection is answered within 10 s, the log names the cause, and the connection
still works once the previous ports are closed.
Failure: the connector keeps its ports, and stays unreachable.
"""

import contextlib
import re
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    drop_packets,
    find_preferred_connector,
    launch_cluster,
    route_to_connectors,
)
from harness.nodes import run_shell
from harness.sockets import open_socket

MAX_OUTAGE_S, RETIRED_PORT_LIFETIME_S = 10, 10


def is_answered():
    with contextlib.suppress(OSError):
        connection.sendall(b"x")
        return connection.recv(1) == b"x"
    return False


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
owner = find_preferred_connector(1)
# The replies then need the tunnel between the connectors too.
route_to_connectors([3 - owner])
connection = open_socket("lan-1", socket.SOCK_STREAM, timeout=MAX_OUTAGE_S)
connection.connect(ECHO_ENDPOINT)
assert is_answered(), "set-up failed: no payment before the fault"
ports = set(re.findall(r"0\.0\.0\.0:(\d+)", run_shell(f"connector-{owner}", "ss -Huan")))
dropped = "9" if IS_CONTROL else f"{{ {', '.join(ports)} }}"
drop_packets(f"iifname dc{owner} udp sport {dropped}", f"oifname dc{owner} udp dport {dropped}")
started_at = time.time()
has_recovered = is_answered()
outage_s = time.time() - started_at
time.sleep(RETIRED_PORT_LIFETIME_S + 2)
is_logged = "new source port" in Path(RUN_DIRECTORY, f"connector-{owner}.log").read_text()
is_working = is_answered()
report_verdict(
    has_recovered and is_working and is_logged != IS_CONTROL,
    f"answered: {has_recovered} after {outage_s:.1f} s, later: {is_working}; logged: {is_logged}",
)
