"""A sparse routed flow gets through an overload, and no routed datagram vanishes (B3, LOAD-5).

Trigger: the cameras of three shops fill the leg of 12 Mbit/s, so bulk is at its minimum rate. Each
shop also has a bulk upload, 20 DNS queries a second, and a routed UDP flow of 1 Mbit/s.
CONTROL=1 leaves out the cameras and the uploads.
Expected: nearly all queries arrive, and each datagram of both flows arrives or draws an ICMP error.
Failure: the queries wait for the rare turns of bulk, and are dropped after 0.5 s without an error.
"""

import contextlib
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict, sleep_until
from harness.cluster import SHOP_NUMBERS, build_topology_with_uplinks, launch_cluster
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, open_stream, read_numbers, start_thread

VIDEO_PORT, BULK_PORT, IP_RECVERR, SO_RCVBUFFORCE = 554, 9100, 11, 33
LEG_MBIT, SHOP_COUNT, SETTLING_TIME_S, DURATION_S = 12, 3, 5, 10
MIN_DELIVERED_FRACTION = 0.9


def send_datagrams(sender, server_address, length, count):
    start_time = time.time()
    for number in range(count):
        sleep_until(start_time + number * DURATION_S / count)
        # A send that reports an earlier datagram's error sends nothing.
        while True:
            with contextlib.suppress(OSError):
                sender.sendto(struct.pack("I", number).ljust(length), server_address)
                break


def start_flow(shop, port, length, count):
    """Returns the sending thread, `count`, and the sets of delivered and refused numbers."""
    address, delivered, refused = (SERVER_ADDRESS, port + shop), set(), set()
    sender = open_socket(f"lan-{shop}")
    sender.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
    receiver = open_socket("app", bind=address)
    for end in sender, receiver:
        end.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
    start_thread(read_numbers, receiver, 0, delivered)
    start_thread(read_numbers, sender, socket.MSG_ERRQUEUE, refused)
    return start_thread(send_datagrams, sender, address, length, count), count, delivered, refused


build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]] * SHOP_COUNT,
    hub_count=1,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
run_shell("hub-1", "ip link set eth0 gso_max_segs 1")
run_shell("net", f"tc qdisc add dev dc1 root tbf rate {LEG_MBIT}mbit burst 5k latency 300ms")
launch_cluster()
for shop in [] if IS_CONTROL else SHOP_NUMBERS:
    for port in VIDEO_PORT, BULK_PORT:
        open_stream(f"lan-{shop}", "app", (SERVER_ADDRESS, port), 0.02, write_size=25_000)
time.sleep(SETTLING_TIME_S)

queries = [start_flow(shop, 30_100, 100, 20 * DURATION_S) for shop in SHOP_NUMBERS]
flows = queries + [start_flow(shop, 30_200, 1250, 100 * DURATION_S) for shop in SHOP_NUMBERS]
for thread, *_ in flows:
    thread.join()
time.sleep(4)
silent_count = sum(count - len(delivered | refused) for _, count, delivered, refused in flows)
delivered_fraction = min(len(delivered) / count for _, count, delivered, _ in queries)
report_verdict(
    silent_count == 0 and delivered_fraction >= MIN_DELIVERED_FRACTION,
    f"{delivered_fraction:.1%} of the worst shop's queries arrived; {silent_count} datagrams"
    " vanished without an error",
)
