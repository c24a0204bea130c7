"""A flood of initiations from many addresses does not keep a shop from its hub (TRUST-8, B3).

Trigger: 80 addresses send initiations with valid cookies, 8,000 a second together. The shop then
restarts. CONTROL=1 sends them from one address.
Expected: the shop's LAN reaches the server within 3 s.
Failure: the hub's queue is full, so it drops the shop's initiations or answers them after 4 s.
"""

import base64
import contextlib
import hashlib
import os
import socket
import time
import tomllib
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    kill_gateway,
    launch_cluster,
    launch_gateway,
)
from harness.nodes import add_node, connect_nodes, fork_in_node, run_shell
from harness.sockets import is_echoed

ADDRESS_COUNT, HUB_ENDPOINT = 80, ("172.20.1.1", 7000)
ROUND_INTERVAL_S, MAX_DELAY_S, TIMEOUT_S = 0.01, 3, 15
INITIATION_HEADER, COOKIE_OFFSET, MESSAGE_LENGTH = b"\x10\x02", 18, 160
COOKIE_MARKER = Path(RUN_DIRECTORY, "has-cookies")


def send_initiations(hub_key):
    cookies = {}
    for index in range(ADDRESS_COUNT):
        sender = socket.socket(type=socket.SOCK_DGRAM)
        sender.bind((f"172.30.0.{1 if IS_CONTROL else 1 + index}", 0))
        cookies[sender] = bytes(16)
    while True:
        next_round_at = time.monotonic() + ROUND_INTERVAL_S
        for sender in cookies:
            with contextlib.suppress(BlockingIOError):
                cookies[sender] = sender.recv(99, socket.MSG_DONTWAIT)[COOKIE_OFFSET:]
            message = os.urandom(MESSAGE_LENGTH)
            checksum = hashlib.sha256(hub_key + message).digest()[:16]
            sender.sendto(INITIATION_HEADER + checksum + cookies[sender] + message, HUB_ENDPOINT)
        if all(map(any, cookies.values())):
            COOKIE_MARKER.touch()
        time.sleep(max(0, next_round_at - time.monotonic()))


build_topology(1, 1, 1, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
add_node("flood")
connect_nodes("flood", "eth0", "172.31.0.2", "net", "flood0", "172.31.0.1")
run_shell("flood", "ip address add 172.30.0.1/24 dev lo")
run_shell("net", "ip route add 172.30.0.0/24 via 172.31.0.2")
launch_cluster()
config = tomllib.loads(Path(RUN_DIRECTORY, "d/shop-1/config.toml").read_text())
fork_in_node("flood", send_initiations, base64.b64decode(config["hub"][0]["key"])[:32])
assert wait_until(COOKIE_MARKER.exists, 20) is not None, "set-up failed: no cookies"
time.sleep(2)

kill_gateway("shop-1")
launch_gateway("shop-1")
delay_s = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT, timeout=0.3), TIMEOUT_S)
report_verdict(
    delay_s is not None and delay_s <= MAX_DELAY_S,
    f"the shop connected after {delay_s or f'over {TIMEOUT_S}'} s",
)
