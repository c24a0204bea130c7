"""Real-time datagrams from a bridged LAN are delivered or refused, in IPv6 too.

Trigger: a shop has two LAN interfaces, so it turns connection tracking on, and one is a bridge
with `bridge-nf-call-ip6tables=1`. There is no fault. A phone sends IPv6 real-time datagrams: small
ones whose checksum no device has verified, as on a port without receive offload, and fragmented
ones.
Expected: the server receives them.
Failure: all vanish without an error. On their second pass, through `lo`, the shop's kernel counts
them in Udp6InCsumErrors.
CONTROL=1 lists only one LAN interface.
"""

import contextlib
import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import enter_namespace, run_shell
from harness.single_shop import (
    INIT_OPTIONS,
    build_single_shop,
    edit_config,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)

SERVER_ADDRESS, VOICE_PORT, DATAGRAM_COUNT = "fd00:5::7", 15000, 20
IPV6_CHECKSUM, CHECKSUM_OFFSET = 7, 6


def count_delivered(sender, datagram, port):
    for _ in range(DATAGRAM_COUNT):
        sender.sendto(datagram, (SERVER_ADDRESS, port))
        time.sleep(0.05)
    delivered_count = 0
    with contextlib.suppress(TimeoutError):
        while server.recv(65536):
            delivered_count += 1
    return delivered_count


build_single_shop(f"{INIT_OPTIONS} --service fd00:5::/64")
run_shell(
    "shop",
    "sysctl -qw net.ipv6.conf.all.forwarding=1; "
    "ip addr flush dev lan0; ip link set lan0 down; ip link set lan0 name port0; "
    "ip link add lan0 type bridge; ip link set port0 master lan0 up; ip link set lan0 up; "
    "ip addr add 10.128.0.1/24 dev lan0; ip addr add fd01:1::1/64 dev lan0; "
    "ip link add lan1 type veth peer name guest0; sysctl -qw net.bridge.bridge-nf-call-ip6tables=1",
)
run_shell("lan", "ip addr add fd01:1::10/64 dev eth0; ip -6 route add default via fd01:1::1")
run_shell("dc", "sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add fd00:5::1/64 dev app0")
run_shell("app", "ip addr add fd00:5::7/64 dev eth0; ip -6 route add default via fd00:5::1")
Path(RUN_DIRECTORY, "d/shops.csv").write_text("name,prefixes\nshop-1,10.128.0.0/24 fd01:1::/64\n")
run_on_hub("shops import shops.csv")
if not IS_CONTROL:
    edit_config("shop-1", 'interfaces = ["lan0"]', 'interfaces = ["lan0", "lan1"]')
start_single_shop()
wait_until_connected()
with enter_namespace("app"):
    server = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
server.bind((SERVER_ADDRESS, VOICE_PORT))
server.settimeout(0.5)
with enter_namespace("lan"):
    phone = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
    # Its packets have a complete checksum. Those of `phone` skip the check on a veth device.
    raw_phone = socket.socket(socket.AF_INET6, socket.SOCK_RAW, socket.IPPROTO_UDP)
raw_phone.setsockopt(socket.IPPROTO_IPV6, IPV6_CHECKSUM, CHECKSUM_OFFSET)
assert count_delivered(phone, bytes(172), VOICE_PORT), "set-up failed: no IPv6 datagram arrives"

voice_datagram = struct.pack("!HHHH", 16000, VOICE_PORT, 180, 0) + bytes(172)
small_count = count_delivered(raw_phone, voice_datagram, 0)
fragmented_count = count_delivered(phone, bytes(2000), VOICE_PORT)
report_verdict(
    min(small_count, fragmented_count) >= DATAGRAM_COUNT / 2,
    f"of {DATAGRAM_COUNT} datagrams each, {small_count} of 172 bytes and {fragmented_count} of"
    " 2,000 bytes arrived",
)
