"""A shop can use only its own prefixes, and the first matching access rule decides.

Trigger: a rule denies all flows that the shop's LANs open. A device without an address sends
UDP to a real-time port of a server, from 0.0.0.0 and from ::. The LAN is a bridge. IPv6 is
then tried again with `bridge-nf-call-ip6tables=0`, which is the path of a LAN without a bridge.
Expected: the server receives nothing.
Failure: both gateways take the flow for that of a [[forward]], which no segment contains, and
deliver it from the connector's own address.
With CONTROL=1, the device uses addresses in the shop's prefixes.
"""

import contextlib
import ipaddress
import json
import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import enter_namespace, run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)

APP_IPV6, PORT = "fd00:5::7", 15000
SOURCES = (
    {SERVER_ADDRESS: LAN_ADDRESS, APP_IPV6: "fd01::10"}
    if IS_CONTROL
    else {SERVER_ADDRESS: "0.0.0.0", APP_IPV6: "::"}
)
PAYLOAD = b"datagram"
ETHER_TYPES = {4: 0x0800, 6: 0x86DD}
DENY_RULE = """
[[segment]]
name = "lan"

[[access]]
action = "deny"
from = ["lan"]
"""


def compute_checksum(data):
    return struct.pack("!H", 0xFFFF - sum(struct.unpack(f"!{len(data) // 2}H", data)) % 0xFFFF)


def build_packet(source, destination):
    addresses, length = source.packed + destination.packed, 8 + len(PAYLOAD)
    header = struct.pack("!HHH", 4000, PORT, length)
    checksum = compute_checksum(
        addresses + struct.pack("!HH", socket.IPPROTO_UDP, length) + header + PAYLOAD
    )
    if source.version == 6:
        ip_header = struct.pack("!IHBB", 6 << 28, length, socket.IPPROTO_UDP, 64)
    else:
        ip_header = struct.pack("!BBHIBB", 0x45, 0, 20 + length, 0, 64, socket.IPPROTO_UDP)
        ip_header += compute_checksum(ip_header + addresses)
    return ip_header + addresses + header + checksum + PAYLOAD


def count_deliveries(source, destination, server):
    gateway = bytes.fromhex(
        json.loads(run_shell("shop", "ip -j link show br0"))[0]["address"].replace(":", "")
    )
    with enter_namespace("lan"), socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as device:
        for _ in range(10):
            device.sendto(
                build_packet(source, destination),
                ("eth0", ETHER_TYPES[source.version], 0, 0, gateway),
            )
            time.sleep(0.05)
    count = 0
    with contextlib.suppress(TimeoutError):
        while server.recv(64):
            count += 1
    return count


build_single_shop(
    "--hub 192.0.2.1:7000 --service 10.0.0.0/16 --service fd00:5::/64 --uplink fiber=wan0 --lan br0"
)
run_shell(
    "shop",
    "sysctl -qw net.ipv6.conf.all.forwarding=1; ip link add br0 type bridge; ip addr flush dev"
    " lan0; ip link set lan0 master br0; ip link set br0 up; ip addr add 10.128.0.1/24 dev br0; ip"
    " addr add fd01::1/64 dev br0",
)
run_shell("dc", "sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add fd00:5::1/64 dev app0")
run_shell("app", f"ip addr add {APP_IPV6}/64 dev eth0; ip route add default via fd00:5::1")
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write("name,prefixes\nshop-1,10.128.0.0/24 fd01::/64\n")
run_on_hub("shops import shops.csv")
start_single_shop()
wait_until_connected()
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(DENY_RULE)
run_on_hub("policy push policy.toml")
run_on_hub("policy status --wait 10s")

with enter_namespace("app"):
    server = socket.socket(socket.AF_INET6, socket.SOCK_DGRAM)
server.bind(("::", PORT))
server.settimeout(1)
counts = {
    source: count_deliveries(
        ipaddress.ip_address(source), ipaddress.ip_address(destination), server
    )
    for destination, source in SOURCES.items()
}
run_shell("shop", "sysctl -qw net.bridge.bridge-nf-call-ip6tables=0")
counts[f"{SOURCES[APP_IPV6]} without bridge netfilter"] = count_deliveries(
    ipaddress.ip_address(SOURCES[APP_IPV6]), ipaddress.ip_address(APP_IPV6), server
)
report_verdict(
    not any(counts.values()), f"of 10 datagrams from each source, the server received {counts}"
)
