"""The buffers of all TCP flows stay within `memory_limit_mb`, also after fast transfers.

Trigger: the connector has `memory_limit_mb = 32`. A device downloads 10 MB on each of 80
connections, and leaves them open. The hub is cut off, and the server writes to every connection.
Expected: the connector's sockets hold at most 32 MB, and no flow is reset.
Failure: they hold more. Each has offered a window of up to 768 KiB, which TCP cannot retract.
CONTROL=1 downloads 1,000 bytes on each.
"""

import contextlib
import re
import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology, launch_cluster
from harness.nodes import run_shell, set_node_cut
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import open_socket, receive_exactly, start_socket_thread

ADDRESS, LIMIT_MB, CONNECTION_COUNT, TCP_ESTABLISHED = (SERVER_ADDRESS, 25000), 32, 80, 1
PAYLOAD = bytes(1000 if IS_CONTROL else 10_000_000)

build_topology(1, 1, 1, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
edit_config("connector-1", "[gateway]\n", f"[gateway]\nmemory_limit_mb = {LIMIT_MB}\n")
launch_cluster()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS, timeout=10)
listener.listen()
clients, servers = [], []
for _ in range(CONNECTION_COUNT):
    clients.append(open_socket("lan-1", socket.SOCK_STREAM, timeout=30))
    clients[-1].connect(ADDRESS)
    servers.append(listener.accept()[0])
    start_socket_thread(servers[-1].sendall, PAYLOAD)
    receive_exactly(clients[-1], len(PAYLOAD))
set_node_cut("hub-1")
time.sleep(3)
for server in servers * 10:
    with contextlib.suppress(OSError):
        server.send(bytes(200_000), socket.MSG_DONTWAIT)
time.sleep(3)
sockets = run_shell("connector-1", f"ss -tm dport = :{ADDRESS[1]}")
socket_mb = sum(map(int, re.findall(r"skmem:\(r(\d+)", sockets))) / 1e6
reset_count = sum(
    server.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] != TCP_ESTABLISHED
    for server in servers
)
report_verdict(
    socket_mb <= LIMIT_MB and reset_count == 0,
    f"the sockets held {socket_mb:.0f} MB, with a limit of {LIMIT_MB} MB; {reset_count} flows were"
    " reset",
)
