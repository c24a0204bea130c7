"""A full connection-tracking table ends no established call.

Trigger: the connector's host loads a stateful firewall, and other connections fill its table of
tracked connections during a call. CONTROL=1 leaves 1,000 entries free.
Expected: the call continues, as it does through a router, because it has its entry.
Failure: the gateway's heartbeat packets get no entry and are dropped, so its own rules refuse
every real-time datagram, as if the worker were paused.
"""

import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology, launch_cluster, start_call
from harness.nodes import enter_namespace, run_shell

NETLINK_NETFILTER, NEW_ENTRY, REQUEST_CREATE, NESTED = 12, 0x100, 0x401, 0x8000
CONFIRMED_AND_ASSURED, BATCH_SIZE, DURATION_S = 0xE, 500, 30


def encode_attribute(kind, value):
    return struct.pack("HH", 4 + len(value), kind) + value + bytes(-len(value) % 4)


def encode_tuple(kind, source, destination):
    addresses = encode_attribute(1, source) + encode_attribute(2, destination)
    ports = b"".join(encode_attribute(it, struct.pack(">H", 4000)) for it in (2, 3))
    protocol = encode_attribute(1, bytes([socket.IPPROTO_UDP])) + ports
    value = encode_attribute(NESTED | 1, addresses) + encode_attribute(NESTED | 2, protocol)
    return encode_attribute(NESTED | kind, value)


def encode_entry(index):
    client, server = struct.pack(">I", (100 << 24) + index), bytes([192, 0, 2, 1])
    body = bytes([socket.AF_INET, 0, 0, 0])
    body += encode_tuple(1, client, server) + encode_tuple(2, server, client)
    body += encode_attribute(3, struct.pack(">I", CONFIRMED_AND_ASSURED))
    body += encode_attribute(7, struct.pack(">I", 120))
    return struct.pack("IHHII", 16 + len(body), NEW_ENTRY, REQUEST_CREATE, 0, 0) + body


max_count = int(Path("/proc/sys/net/netfilter/nf_conntrack_max").read_text())
entries = [encode_entry(index) for index in range(max_count + (-1000 if IS_CONTROL else 1000))]
build_topology(1, 1, 1, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
launch_cluster()
run_shell(
    "connector-1",
    "nft 'add table inet host; add chain inet host input { type filter hook input priority 0; }; "
    "add rule inet host input ct state established accept'",
)
end_time = time.time() + DURATION_S
get_records = start_call(1, end_time)
time.sleep(5)
with enter_namespace("connector-1"):
    netlink = socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_NETFILTER)
for start in range(0, len(entries), BATCH_SIZE):
    netlink.send(b"".join(entries[start : start + BATCH_SIZE]))
assert time.time() < end_time - 8, "set-up failed: the table fills too slowly"
# An entry that expires is replaced.
while time.time() < end_time and not IS_CONTROL:
    netlink.send(b"".join(entries[-BATCH_SIZE:]))
    time.sleep(0.1)
entry_count = run_shell("connector-1", "sysctl -n net.netfilter.nf_conntrack_count").strip()
results = []
for record in get_records():
    numbers = [number for number, sent_at in record["sent"].items() if sent_at > end_time - 5]
    results.append(round(100 * sum(it in record["delivered"] for it in numbers) / len(numbers)))
report_verdict(
    min(results) >= 90,
    f"with {entry_count} entries, the last 5 s delivered {results[0]}% of the call upstream and"
    f" {results[1]}% downstream",
)
