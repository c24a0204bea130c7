"""Bytes before `close()` are delivered however slowly the receiver reads. The only exception is a
receiver that writes to the reset connection "and then reads nothing for 2 s".

Trigger: a client sends 300,000 bytes and calls `close()`. The server reads 1,000 bytes every 50
ms without a break, and writes one progress byte after the first second.
Expected: the server gets all 300,000 bytes, because it never stops reading.
Failure: a reset after about half of them. The server's kernel reopens its window only every few
seconds, which the gateway takes for a receiver that reads nothing.
CONTROL=1 leaves out the progress byte.
"""

import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

ADDRESS, LENGTH = (SERVER_ADDRESS, 25000), 300_000

build_single_shop()
start_single_shop()
wait_until_connected()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS, timeout=5)
listener.listen(1)
client = open_socket("lan", socket.SOCK_STREAM, timeout=5)
client.connect(ADDRESS)
server = listener.accept()[0]
server.settimeout(10)
client.sendall(bytes(LENGTH))
client.close()

received_bytes, longest_pause, end, read_at = 0, 0, "end of stream", time.monotonic()
try:
    while data := server.recv(1000):
        longest_pause, read_at = max(longest_pause, time.monotonic() - read_at), time.monotonic()
        if received_bytes < 20_000 <= received_bytes + len(data) and not IS_CONTROL:
            assert not run_shell("lan", f"ss -Htn state fin-wait-1 dport = {ADDRESS[1]}"), (
                "set-up failed: the client still holds bytes"
            )
            server.send(b".")
        received_bytes += len(data)
        time.sleep(0.05)
except OSError as error:
    end = type(error).__name__
assert longest_pause < 1, f"set-up failed: the server paused for {longest_pause:.2f} s"
report_verdict(
    received_bytes == LENGTH,
    f"the server got {received_bytes} of {LENGTH} bytes, then {end}; longest pause between reads"
    f" {longest_pause:.2f} s",
)
