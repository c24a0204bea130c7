"""No device can fill the neighbor tables, which hold 1,024 entries by default.

Trigger: a guest scans 12,000 absent addresses of another LAN through the gateway, in IPv4 and IPv6.
It then asks for the gateway's Ethernet address from as many addresses of its own.
Expected: the gateway creates far fewer entries, and a till that it has to resolve again can pay.
Failure: each address gets an entry. With default limits the kernel then resolves no new neighbor.
CONTROL=1 uses 100 addresses. The case changes no limit of the host, and needs `gc_thresh3` above
16,384, where the gateway allows a device a burst of 4,096.
"""

import contextlib
import ipaddress
import itertools
import socket
import struct

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import enter_namespace, run_shell
from harness.segmented_shop import build_segmented_shop
from harness.single_shop import PAYMENT_ENDPOINT, start_single_shop, wait_until_connected
from harness.sockets import is_echoed

ADDRESS_COUNT, MAX_ENTRY_COUNT = 100 if IS_CONTROL else 12_000, 8000
ETH_P_ARP, SO_SNDBUFFORCE = 0x0806, 32


def list_addresses(prefix):
    return list(itertools.islice(ipaddress.ip_network(prefix).hosts(), 1, ADDRESS_COUNT))


def take_entry_count(prefix):
    count = run_shell("shop", f"ip neigh show to {prefix} nud all").count("\n")
    run_shell("shop", "ip neigh flush all")
    return count


def scan_prefix(family, prefix):
    with enter_namespace("guest"), socket.socket(family, socket.SOCK_DGRAM) as sender:
        sender.setblocking(False)
        # Packets that wait for a neighbor count against the sender's buffer on a veth link.
        sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 64 << 20)
        for address in list_addresses(prefix):
            with contextlib.suppress(OSError):
                sender.sendto(b"", (str(address), 9))
    return take_entry_count(prefix)


def send_arp_requests(prefix):
    with enter_namespace("guest"), socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM) as sender:
        header = struct.pack("!HHBBH", 1, 0x0800, 6, 4, 1) + bytes([2, 0, 0, 0, 0, 1])
        for address in list_addresses(prefix):
            request = header + address.packed + bytes(6) + socket.inet_aton("10.129.0.1")
            sender.sendto(request, ("eth0", ETH_P_ARP, 0, 0, b"\xff" * 6))
    return take_entry_count(prefix)


build_segmented_shop()
run_shell(
    "shop",
    "sysctl -qw net.ipv6.conf.all.forwarding=1; ip addr add 10.140.0.1/16 dev lan0; "
    "ip addr add fd01:1::1/64 dev lan0; ip addr add 10.141.0.1/16 dev lan1; "
    "ip addr add fd01:2::1/64 dev lan1",
)
run_shell("guest", "ip addr add fd01:2::10/64 dev eth0; ip -6 route add default via fd01:2::1")
start_single_shop()
wait_until_connected()
run_shell("guest", "ping -c1 -W5 10.129.0.1; ping -c1 -W5 fd01:2::1")
counts = [
    scan_prefix(socket.AF_INET, "10.140.0.0/16"),
    scan_prefix(socket.AF_INET6, "fd01:1::/64"),
    send_arp_requests("10.141.0.0/16"),
]
assert min(counts) > 0, f"set-up failed: the packets create {counts} entries"
is_paid = is_echoed("lan", PAYMENT_ENDPOINT, timeout=5)
report_verdict(
    is_paid and max(counts) <= MAX_ENTRY_COUNT,
    f"the scans and the requests create {counts} entries; a payment works: {is_paid}",
)
