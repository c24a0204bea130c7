"""Routed packets that the gateway's queues drop count in routed_dropped_packets_total.

Trigger: a device sends 3,000 small routed datagrams per second, and the shop's process is
paused for 0.4 s.
Expected: every datagram arrives, or is counted as dropped.
Failure: about 700 are lost, and the counter stays 0. They overflow the TUN device's queue of
500 packets.
CONTROL=1 leaves the pause out.
"""

import contextlib
import re
import signal
import socket
import time

from harness.case import BINARY, IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

SERVER, BURST_COUNT, DATAGRAMS_PER_BURST, SO_RCVBUFFORCE = (SERVER_ADDRESS, 30000), 300, 30, 33


def pause_process(process, duration):
    process.send_signal(signal.SIGSTOP)
    time.sleep(duration)
    process.send_signal(signal.SIGCONT)


build_single_shop()
gateways = start_single_shop()
wait_until_connected()
client, server, delivered_count = open_socket("lan"), open_socket("app", bind=SERVER, timeout=2), 0
server.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 32 << 20)
for burst in range(BURST_COUNT):
    if burst == BURST_COUNT // 2 and not IS_CONTROL:
        start_socket_thread(pause_process, gateways["shop-1"], 0.4)
    for _ in range(DATAGRAMS_PER_BURST):
        client.sendto(bytes(200), SERVER)
    time.sleep(0.01)
with contextlib.suppress(TimeoutError):
    while server.recv(1000):
        delivered_count += 1
status = run_shell("shop", f"'{BINARY}' status --json --config d/shop-1/config.toml")
drop_count = sum(map(int, re.findall(r'"routed_packets_dropped": ?(\d+)', status)))
lost_count = BURST_COUNT * DATAGRAMS_PER_BURST - delivered_count
report_verdict(
    lost_count <= drop_count, f"{lost_count} routed datagrams lost, {drop_count} counted as dropped"
)
