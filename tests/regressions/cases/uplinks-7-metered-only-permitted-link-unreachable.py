"""Payments and calls toward an idle shop stall for up to 40 s if their only permitted uplink is
metered.

Trigger: a shop has an unmetered satellite and metered LTE, and a link rule denies payments and
voice the satellite. The LTE carrier's NAT expires idle UDP mappings after 20 s, the least that
the keepalives allow for. An open payment connection is idle for 27 s, and then the server
sends.
Expected: the bytes arrive within 3 s.
Failure: they wait for the shop's next keepalive on LTE, which leaves once a minute.
CONTROL=1 keeps the NAT's default timeout of 120 s.
"""

import contextlib
import socket
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import connect_nodes, run_shell
from harness.single_shop import PAYMENT_ENDPOINT, build_single_shop, start_single_shop
from harness.sockets import open_socket

NAT_TIMEOUT_S, IDLE_S, MAX_STALL_S = 20, 27, 3

build_single_shop(
    "--hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 --uplink satellite=wan0"
    " --uplink lte=wan1,metered"
)
connect_nodes("shop", "wan1", "172.22.1.2", "net", "shop1", "172.22.1.254", metric=2)
run_shell(
    "net",
    "nft 'table ip carrier { chain translate { type nat hook postrouting priority 100; iifname"
    " shop1 masquerade; }; }'",
)
timeout_s = 120 if IS_CONTROL else NAT_TIMEOUT_S
run_shell(
    "net",
    f"sysctl -qw net.netfilter.nf_conntrack_udp_timeout={timeout_s}"
    f" net.netfilter.nf_conntrack_udp_timeout_stream={timeout_s}",
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write('\n[[link_rule]]\nclasses = ["payment", "voice"]\ndeny = ["satellite"]\n')
run_shell("hub", f"cd d; '{BINARY}' policy push policy.toml")
start_single_shop()
listener = open_socket("app", socket.SOCK_STREAM, PAYMENT_ENDPOINT)
listener.listen()
time.sleep(3)
client = open_socket("lan", socket.SOCK_STREAM, timeout=60)
client.connect(PAYMENT_ENDPOINT)
server = listener.accept()[0]
server.send(b"first")
assert client.recv(100) == b"first", "set-up failed: no tunnel"

time.sleep(IDLE_S)
started_at, data = time.monotonic(), None
server.send(b"second")
with contextlib.suppress(OSError):
    data = client.recv(100)
seconds = time.monotonic() - started_at
report_verdict(
    data == b"second" and seconds <= MAX_STALL_S, f"{data} arrived after {seconds:.1f} s"
)
