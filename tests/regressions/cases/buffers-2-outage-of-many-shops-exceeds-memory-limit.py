"""The buffers of all TCP flows, in the process and in its sockets, stay within `memory_limit_mb`.

Trigger: the connector has `memory_limit_mb = 32`. Each of 14 shops has 32 idle connections to a
server. All hubs are cut off, and the server writes to every connection.
Expected: the connector's flows hold at most 32 MB, and none is reset.
Failure: they hold more, or some are reset. Each socket has offered a window that was not
counted, and that TCP cannot retract.
CONTROL=1 has 2 connections per shop.
"""

import contextlib
import re
import socket
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import SHOP_NUMBERS, build_topology, get_memory_mb, launch_cluster
from harness.nodes import run_shell, set_node_cut
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import open_socket

ADDRESS, LIMIT_MB = (SERVER_ADDRESS, 25000), 32
CONNECTION_COUNT = 2 if IS_CONTROL else get_option("CONNECTION_COUNT", 32)
TCP_ESTABLISHED = 1

build_topology(
    shop_count=14, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
edit_config("connector-1", "[gateway]\n", f"[gateway]\nmemory_limit_mb = {LIMIT_MB}\n")
launch_cluster()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS, timeout=5)
listener.listen()
clients, servers = [], []
for shop in SHOP_NUMBERS * CONNECTION_COUNT:
    clients.append(open_socket(f"lan-{shop}", socket.SOCK_STREAM, timeout=5))
    clients[-1].connect(ADDRESS)
    servers.append(listener.accept()[0])
    servers[-1].setblocking(False)
initial_mb = get_memory_mb("connector-1")
for hub in "hub-1", "hub-2":
    set_node_cut(hub)
for _ in range(50):
    for server in servers:
        with contextlib.suppress(OSError):
            server.send(bytes(10_000))
    time.sleep(0.2)
process_mb = get_memory_mb("connector-1") - initial_mb
sockets = run_shell("connector-1", f"ss -tm dport = :{ADDRESS[1]}")
socket_mb = sum(map(int, re.findall(r"skmem:\(r(\d+)", sockets))) / 1e6
reset_count = sum(
    server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != TCP_ESTABLISHED
    for server in servers
)
report_verdict(
    process_mb + socket_mb <= LIMIT_MB and reset_count == 0,
    f"the process grew by {process_mb:.0f} MB and its sockets held {socket_mb:.0f} MB, with a limit"
    f" of {LIMIT_MB} MB; {reset_count} flows were reset",
)
