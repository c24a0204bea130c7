"""Real-time datagrams stay in order while a connector of a pool is upgraded.

Trigger: a server sends real-time video to a shop through the connector that does not have the
flows. That connector is upgraded in place eight times.
Expected: the shop's device receives each flow in order.
Failure: the connector passes on the datagrams from after the handover's start before those that
waited in its video socket.
CONTROL=1 marks the datagrams as voice, which always arrives on one socket.
"""

import itertools
import os
import socket
import struct
import time

from harness import cluster
from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_socket_thread

UPGRADE_COUNT, PORTS, DSCP = 8, range(31000, 31004), 46 if IS_CONTROL else 34
DEVICE_ADDRESS = cluster.get_lan_address(1)
indexes = {port: [] for port in PORTS}


def send_datagrams(senders):
    # One core keeps the order on veth devices.
    os.sched_setaffinity(0, {min(os.sched_getaffinity(0))})
    for index in itertools.count():
        for port, sender in senders.items():
            sender.sendto(struct.pack("Q", index), (DEVICE_ADDRESS, port))
        time.sleep(0.0002)


def receive_datagrams(receiver, port):
    while True:
        indexes[port].append(struct.unpack("Q", receiver.recv(8))[0])


def wait_for_datagrams():
    counts = {port: len(indexes[port]) for port in PORTS}
    elapsed_s = wait_until(lambda: all(len(indexes[it]) > counts[it] + 200 for it in PORTS), 20)
    assert elapsed_s is not None, "a flow delivers no datagrams"


cluster.build_topology(1, 2, 2, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
cluster.launch_cluster()
other_connector = 3 - cluster.find_preferred_connector(1)
cluster.route_to_connectors([other_connector])
senders = {port: open_socket("app", socket.SOCK_DGRAM, (SERVER_ADDRESS, port)) for port in PORTS}
for port, sender in senders.items():
    sender.setsockopt(socket.SOL_IP, socket.IP_TOS, DSCP << 2)
    receiver = open_socket("lan-1", socket.SOCK_DGRAM, (DEVICE_ADDRESS, port))
    start_socket_thread(receive_datagrams, receiver, port)
start_socket_thread(send_datagrams, senders)
wait_for_datagrams()
for _ in range(UPGRADE_COUNT):
    exit_status, output = cluster.upgrade_gateway(f"connector-{other_connector}")
    assert exit_status == 0, output
    wait_for_datagrams()
received = [list(it) for it in indexes.values()]
reversal_count = sum(second <= first for it in received for first, second in itertools.pairwise(it))
report_verdict(
    reversal_count == 0, f"{reversal_count} reversals in {sum(map(len, received))} datagrams"
)
