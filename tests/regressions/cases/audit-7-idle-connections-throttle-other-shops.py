"""One device's idle connections do not slow the streams of other shops (LOAD-5).

Trigger: a device downloads 6 MB on each of several connections, and leaves them open and idle.
Another shop then downloads from a server that is 20 ms from the connector. To save time,
`memory_limit_mb` is LIMIT_MB instead of 768. CONTROL=1 closes the device's connections.
Expected: the download is about as fast as before.
Failure: the idle sockets' empty buffers keep half of the limit, so no other buffer grows.
"""

import socket
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import build_topology, launch_cluster
from harness.nodes import NAMESPACE_PATHS, add_node, build_delay_line, run_shell, start_process
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import open_socket, start_socket_thread

LIMIT_MB, DURATION_S = get_option("LIMIT_MB", 64), 6
NEAR_SERVER, FAR_SERVER = (SERVER_ADDRESS, 9000), ("10.0.6.7", 9000)


def download_file(node, listener, byte_count, timeout_s):
    """Returns both sockets, and the bytes that arrived within `timeout_s`."""
    client = open_socket(node, socket.SOCK_STREAM, timeout=15)
    client.connect(listener.getsockname())
    server, received_count, deadline = listener.accept()[0], 0, time.monotonic() + timeout_s
    start_socket_thread(server.sendall, bytes(byte_count))
    while received_count < byte_count and time.monotonic() < deadline:
        received_count += len(client.recv(1 << 20))
    return [client, server], received_count


def measure_rate_mbit():
    sockets, byte_count = download_file("lan-2", far_listener, 100 << 20, DURATION_S)
    for connection in sockets:
        connection.close()
    return round(8e-6 * byte_count / DURATION_S, 1)


build_topology(2, 1, 1, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
add_node("far")
ends = NAMESPACE_PATHS["far"], "eth0", NAMESPACE_PATHS["rt"], "far0"
start_process("rt", "nice", "-n", "-15", build_delay_line(), *ends, "10", "100", "200")
time.sleep(2)
run_shell("rt", "ip addr add 10.0.6.1/24 dev far0; ip link set far0 up")
run_shell(
    "far",
    "ip addr add 10.0.6.7/24 dev eth0; ip link set eth0 up; ip route add default via 10.0.6.1",
)
edit_config("connector-1", "[gateway]\n", f"[gateway]\nmemory_limit_mb = {LIMIT_MB}\n")
launch_cluster()
near_listener = open_socket("app", socket.SOCK_STREAM, NEAR_SERVER)
far_listener = open_socket("far", socket.SOCK_STREAM, FAR_SERVER)
for listener in near_listener, far_listener:
    listener.listen()
rate_before = measure_rate_mbit()
idle_sockets = []
for _ in range(LIMIT_MB * 5 // 8):
    idle_sockets += download_file("lan-1", near_listener, 6 << 20, 30)[0]
if IS_CONTROL:
    for connection in idle_sockets:
        connection.close()
time.sleep(12)
rate_after = measure_rate_mbit()
report_verdict(
    rate_after > rate_before / 3,
    f"the other shop's download has {rate_before} Mbit/s before, and {rate_after} after the"
    f" device's {len(idle_sockets) // 2} downloads",
)
