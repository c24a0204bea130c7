"""Gateways that are far short of CPU time deliver no real-time datagram over 150 ms old (RT-2).

Trigger: the shop and the connector have the lowest priority beside busy processes, and a CPU quota
that stops them for up to 190 ms. 2,000 datagrams a second flow in each direction.
CONTROL=1 leaves them their CPU time.
Expected: at most 150 ms between the kernel's timestamps of a datagram on the sending and on the
receiving device. The applications' own clocks would also count their waits for a core.
Failure: a datagram is older.
"""

import contextlib
import os
import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import (
    PROCESS_IDS,
    build_topology_with_uplinks,
    get_lan_address,
    launch_cluster,
    limit_cpu,
)
from harness.nodes import fork_in_node, start_process
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import SO_RCVBUFFORCE, SO_TIMESTAMPNS, get_arrival_time

MAX_AGE_S, DURATION_S = 0.15, get_option("DURATION_S", 15)
BURST_SIZE, BURST_INTERVAL_S = 4, 0.002
ETH_P_ALL, HEADER_LENGTH, MARKER = 3, 28, b"sequence"
PHONE, SERVER = (get_lan_address(1), 16001), (SERVER_ADDRESS, 15001)


def exchange_datagrams(local_address, remote_address, end_time):
    """Returns the kernel's times of the sent and of the received datagrams, by sequence number."""
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
    capture.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    capture.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 64 << 20)
    capture.bind(("eth0", ETH_P_ALL))
    sender = socket.socket(type=socket.SOCK_DGRAM)
    sender.bind(local_address)
    sent, received, next_number = {}, {}, 0
    while time.time() < end_time + 1:
        for _ in range(BURST_SIZE if time.time() < end_time else 0):
            sender.sendto(MARKER + struct.pack("Q", next_number), remote_address)
            next_number += 1
        with contextlib.suppress(BlockingIOError):
            while True:
                packet, messages, _, address = capture.recvmsg(99, 64, socket.MSG_DONTWAIT)
                if packet.startswith(MARKER, HEADER_LENGTH):
                    times = sent if address[2] == socket.PACKET_OUTGOING else received
                    number = struct.unpack_from("Q", packet, HEADER_LENGTH + len(MARKER))[0]
                    times[number] = get_arrival_time(messages)
        time.sleep(BURST_INTERVAL_S)
    return sent, received


build_topology_with_uplinks(
    [[("fiber", 2, 100, False)]], hub_count=1, connector_count=1, has_etcd=False
)
launch_cluster()
end_time = time.time() + 2 + DURATION_S
get_phone = fork_in_node("lan-1", exchange_datagrams, PHONE, SERVER, end_time)
time.sleep(0.5)
get_server = fork_in_node("app", exchange_datagrams, SERVER, PHONE, end_time)
time.sleep(1.5)
if not IS_CONTROL:
    for gateway, period_us in ("shop-1", 170_000), ("connector-1", 200_000):
        if quota_us := get_option("QUOTA_US", 10_000):
            limit_cpu(gateway, quota_us, period_us)
        for thread in Path(f"/proc/{PROCESS_IDS[gateway]}/task").iterdir():
            os.setpriority(os.PRIO_PROCESS, int(thread.name), 19)
    for _ in os.sched_getaffinity(0):
        start_process("net", "sh", "-c", "while :; do :; done")
ends = get_phone(), get_server()
ages = [
    received_at - sent[number]
    for (sent, _), (_, received) in (ends, ends[::-1])
    for number, received_at in received.items()
]
assert len(ages) > 1000, f"set-up failed: only {len(ages)} datagrams were delivered"
report_verdict(
    max(ages) <= MAX_AGE_S,
    f"{len(ages)} of {sum(len(sent) for sent, _ in ends)} datagrams delivered,"
    f" {sum(age > 0.13 for age in ages)} over 130 ms and {sum(age > MAX_AGE_S for age in ages)}"
    f" over 150 ms old; the oldest had {max(ages) * 1e3:.1f} ms",
)
