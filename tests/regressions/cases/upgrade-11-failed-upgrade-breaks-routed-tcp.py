"""If the new process exits, the old one continues with its flows.

Trigger: a connector has `routed_tcp_ports = [22]`. A reload removes that key and also changes
`workers`, so it is refused.
Expected: the old process continues as before, and a download on port 22 is as fast as before.
Failure: every routed download crawls at about 0.3 Mbit/s from then on.
CONTROL=1 changes only `workers`, which is refused in the same way.
"""

import atexit
import contextlib
import socket
import time

from harness.case import IS_CONTROL, kill_children, report_verdict
from harness.cluster import run_operator_command
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

SERVER, LENGTH, TIMEOUT = (SERVER_ADDRESS, 22), 3_000_000, 8


def serve_downloads(listener):
    def send_file(connection):
        with connection:
            connection.sendall(bytes(LENGTH))

    while True:
        start_socket_thread(send_file, listener.accept()[0])


def download_file():
    """Returns the bytes that arrive within TIMEOUT."""
    byte_count, deadline = 0, time.time() + TIMEOUT
    with (
        contextlib.suppress(OSError),
        open_socket("lan", socket.SOCK_STREAM, timeout=TIMEOUT) as connection,
    ):
        connection.connect(SERVER)
        while time.time() < deadline and (data := connection.recv(1 << 16)):
            byte_count += len(data)
    return byte_count


build_single_shop()
atexit.register(kill_children)
for gateway in ("shop-1", "connector-1"):
    edit_config(gateway, "[intercept]\n", "[intercept]\nrouted_tcp_ports = [22]\n")
edit_config("connector-1", "[gateway]\n", "workers = 1\n[gateway]\n")
start_single_shop()
wait_until_connected()
listener = open_socket("app", socket.SOCK_STREAM, SERVER)
listener.listen(9)
start_socket_thread(serve_downloads, listener)
assert download_file() == LENGTH, "set-up failed: routed TCP is slow before the upgrade"

edit_config("connector-1", "workers = 1", "workers = 2")
if not IS_CONTROL:
    edit_config("connector-1", "routed_tcp_ports = [22]\n", "")
assert run_operator_command("upgrade --config connector-1/config.toml", "dc")[0] != 0, (
    "set-up failed: the upgrade succeeded"
)
byte_count = download_file()
report_verdict(
    byte_count == LENGTH,
    f"{byte_count} of {LENGTH} bytes arrived within {TIMEOUT} s after the failed upgrade",
)
