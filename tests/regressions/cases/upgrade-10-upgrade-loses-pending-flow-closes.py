"""An application's reset reaches the far application, also across an upgrade.

Trigger: a busy connector with a CPU quota (systemd's CPUQuota=20%) is upgraded several times,
while clients send a request and then abort their connection.
Expected: the server sees each connection end, and the connector keeps no socket.
Failure: some connections stay open at the server for ever, and the connector leaks their
sockets.
CONTROL=1 leaves the upgrades out.
"""

import atexit
import contextlib
import os
import select
import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, kill_children, report_verdict
from harness.cluster import run_operator_command
from harness.nodes import fork_in_node, start_process
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import start_thread

DURATION, CLIENT_COUNT, SERVER = 40, 8, (SERVER_ADDRESS, 5061)


def create_control_group():
    is_version_1 = Path("/sys/fs/cgroup/cpu").is_dir()
    path = f"/sys/fs/cgroup/{'cpu/' * is_version_1}nestgate-test-{os.getpid()}"
    Path(path).mkdir()
    atexit.register(os.rmdir, path)
    with Path(f"{path}/{'cpu.cfs_quota_us' if is_version_1 else 'cpu.max'}").open("w") as file:
        file.write("20000")
    return path


def run_server(end):
    """Returns the numbers of ended and of still open connections."""
    listener, poller, connections, ended_count = (
        socket.create_server(SERVER, backlog=999),
        select.epoll(),
        {},
        0,
    )
    poller.register(listener, select.EPOLLIN)
    while time.time() < end:
        for descriptor, _ in poller.poll(0.1):
            if descriptor == listener.fileno():
                connection = listener.accept()[0]
                connections[connection.fileno()] = connection
                poller.register(connection, select.EPOLLIN)
                continue
            with contextlib.suppress(OSError):
                if connections[descriptor].recv(1000):
                    continue
            connections.pop(descriptor).close()
            ended_count += 1
    return ended_count, len(connections)


def run_clients(end):
    def send_requests():
        while time.time() < end:
            with contextlib.suppress(OSError), socket.create_connection(SERVER, 5) as connection:
                connection.sendall(bytes(100))
                connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
            time.sleep(0.01)

    for client in [start_thread(send_requests) for _ in range(CLIENT_COUNT)]:
        client.join()


control_group = create_control_group()
build_single_shop()
atexit.register(kill_children)
connector = start_single_shop()["connector-1"]
wait_until_connected()
with Path(f"{control_group}/cgroup.procs").open("w") as file:
    file.write(str(connector.pid))
end = time.time() + DURATION
get_counts = fork_in_node("app", run_server, end + 12)
start_process("app", "iperf3", "--server", "--port", "25000")
time.sleep(0.5)
start_process(
    "lan",
    "iperf3",
    "--client",
    SERVER_ADDRESS,
    "--port",
    "25000",
    "--time",
    str(DURATION),
    "--parallel",
    "4",
    "--bitrate",
    "300M",
)
wait_for_clients = fork_in_node("lan", run_clients, end)
upgrade_count = 0
while time.time() < end - 2 and not IS_CONTROL:
    time.sleep(0.7)
    upgrade_count += run_operator_command("upgrade --config connector-1/config.toml", "dc")[0] == 0
wait_for_clients()
ended_count, open_count = get_counts()
assert upgrade_count >= 5 or IS_CONTROL, "the upgrades failed"
report_verdict(
    open_count == 0 and ended_count > 0,
    f"{open_count} of {ended_count + open_count} aborted connections are still open at the server"
    f" after {upgrade_count} upgrades",
)
