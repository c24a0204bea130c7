"""A connection from the data centre reaches its server if a cut between connectors begins with it.

Trigger: the router sends a shop's packets to the shop's second connector. Clients connect, send and
close, while the direct path between the connectors is cut for 2.5 s. With FAULT=partition, the
connectors share no hub during the cut either. CONTROL=1 leaves out the cut.
Expected: the server gets the message of each client whose calls have succeeded, once.
Failure: each connector takes the other for failed, and both answer the SYN. The second one's kernel
resets the connection after the client has closed it, so nobody sees an error.
"""

import collections
import contextlib
import socket
import struct
import time

from harness.case import IS_CONTROL, get_option, report_verdict, wait_until
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    find_preferred_connector,
    get_lan_address,
    launch_cluster_on_slow_links,
    route_to_connectors,
)
from harness.sockets import open_socket, receive_exactly, start_socket_thread, start_thread

ENDPOINT = (get_lan_address(1), 7000)
ROUND_COUNT, CONNECTION_COUNT, CUT_DURATION_S = get_option("ROUNDS", 5), 60, 2.5
FAULTS = get_option("FAULT", "cut,partition").split(",")
sent_numbers, received_numbers = set(), collections.Counter()


def receive_number(connection):
    with connection, contextlib.suppress(EOFError):
        received_numbers.update(struct.unpack("I", receive_exactly(connection, 4)))


def accept_connections(listener):
    while True:
        start_socket_thread(receive_number, listener.accept()[0])


def send_number(number):
    with contextlib.suppress(OSError), open_socket("app", socket.SOCK_STREAM, timeout=20) as client:
        client.connect(ENDPOINT)
        client.sendall(struct.pack("I", number))
        sent_numbers.add(number)


def list_cut_rules(fault):
    pairs = [("172.21.1.1", "172.21.2.1")]
    if fault == "partition":
        pairs += [("172.21.1.1", "172.20.2.1"), ("172.21.2.1", "172.20.1.1")]
    return [f"ip saddr {a} ip daddr {b}" for pair in pairs for a, b in (pair, pair[::-1])]


build_topology_with_uplinks(
    [[("fiber", 200, 20, False)]], hub_count=2, connector_count=2, has_etcd=False
)
launch_cluster_on_slow_links()
route_to_connectors([3 - find_preferred_connector(1)])
listener = open_socket("lan-1", socket.SOCK_STREAM, ENDPOINT)
listener.listen(999)
start_socket_thread(accept_connections, listener)
clients = []
for fault in FAULTS * ROUND_COUNT:
    for _ in range(CONNECTION_COUNT):
        clients.append(start_thread(send_number, len(clients)))
        time.sleep(0.005)
    if not IS_CONTROL:
        end_cut = drop_packets(*list_cut_rules(fault))
        time.sleep(CUT_DURATION_S)
        end_cut()
    time.sleep(3.1)
    print(fault, "undelivered so far:", len(sent_numbers - set(received_numbers)))
for client in clients:
    client.join()
assert len(sent_numbers) > len(clients) / 2, "set-up failed: most clients got an error"
wait_until(lambda: sent_numbers <= set(received_numbers), 15)
lost_count = len(sent_numbers - set(received_numbers))
repeated_count = sum(count > 1 for count in received_numbers.values())
report_verdict(
    lost_count == repeated_count == 0,
    f"of {len(clients)} messages, {len(sent_numbers)} were sent without an error, "
    f"{lost_count} of those were lost and {repeated_count} were repeated",
)
