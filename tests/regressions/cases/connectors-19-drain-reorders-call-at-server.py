"""A call's datagrams reach the server out of order when the call leaves a draining connector.

Trigger: a pool of two connectors, of which the shop's first is 30 ms farther from the hubs, as
in another data centre. A phone sends 50 datagrams/s to a server, and a TCP connection of the
shop is open. The first connector gets SIGTERM. No gateway fails. CONTROL=1 leaves the drain
out.
Expected: the server never receives a datagram after a later one of the same flow.
Failure: the shop moves the call to the second connector at once, while the first one still
delivers the datagrams that were on their way to it. They arrive after later ones.
"""

import atexit
import contextlib
import itertools
import random
import signal
import socket
import struct
import time

from harness.case import IS_CONTROL, get_option, report_verdict, sleep_until, wait_until
from harness.cluster import (
    PROCESS_IDS,
    PROCESSES,
    build_topology,
    get_published_metric,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
    signal_gateway,
)
from harness.nodes import NAMESPACE_PATHS, build_delay_line, fork_in_node, run_shell, start_process
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket

ROUND_COUNT, DELAY_MS, SEND_INTERVAL = 6, get_option("DELAY_MS", 30), get_option("INTERVAL", 0.02)


def wait_for_pool():
    assert wait_until(lambda: sorted(map(get_published_metric, (1, 2))) == [10, 20], 15) is not None
    time.sleep(3)


def add_delay(connector):
    """Restarts the connector behind a delay line toward the hubs and the other connector."""
    node = f"connector-{connector}"
    kill_gateway(node)
    run_shell(node, "ip link del eth0")
    start_process(
        "net",
        build_delay_line(),
        NAMESPACE_PATHS[node],
        "eth0",
        NAMESPACE_PATHS["net"],
        f"dc{connector}",
        str(DELAY_MS),
        "1000",
        "1000",
    )
    time.sleep(0.5)
    run_shell(
        "net",
        f"ip addr add 172.21.{connector}.254/24 dev dc{connector}; ip link set dc{connector} up",
    )
    run_shell(
        node,
        f"ip addr add 172.21.{connector}.1/24 dev eth0; ip link set eth0 up; ip route add default"
        f" via 172.21.{connector}.254",
    )
    launch_gateway(node)


def send_datagrams(destination):
    sender, started_at = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), time.time()
    for number in range(int(4 / SEND_INTERVAL)):
        sleep_until(started_at + number * SEND_INTERVAL)
        sender.sendto(struct.pack("Q", number) + bytes(100), destination)


def receive_numbers(address):
    receiver, numbers = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), []
    receiver.bind(address)
    receiver.settimeout(2)
    with contextlib.suppress(TimeoutError):
        while True:
            numbers.append(struct.unpack_from("Q", receiver.recv(999))[0])
    return numbers


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
wait_for_pool()
owner, other = sorted((1, 2), key=get_published_metric)
add_delay(owner)
late_count = 0
for index in range(ROUND_COUNT):
    wait_for_pool()
    route_to_connectors([other])
    server = (SERVER_ADDRESS, 16000 + index)
    get_numbers, wait_for_sender = (
        fork_in_node("app", receive_numbers, server),
        fork_in_node("lan-1", send_datagrams, server),
    )
    connection = open_socket("lan-1", socket.SOCK_STREAM, timeout=5)
    connection.connect(
        (SERVER_ADDRESS, 8590)
    )  # Without a stream, the connector would end its flows at once.
    time.sleep(2 + random.random() * SEND_INTERVAL)
    if not IS_CONTROL:
        signal_gateway(f"connector-{owner}", signal.SIGTERM)
    wait_for_sender()
    connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    connection.close()
    numbers = get_numbers()
    assert len(numbers) > 2 / SEND_INTERVAL, "set-up failed: the flow does not work"
    assert max(numbers) > 3.5 / SEND_INTERVAL, "the flow did not continue to its end"
    inversions = [
        (previous, number) for previous, number in itertools.pairwise(numbers) if number <= previous
    ]
    print(f"received {len(numbers)}; out of order (previous, next): {inversions}")
    late_count += bool(inversions)
    if not IS_CONTROL:
        PROCESSES[f"connector-{owner}"].wait(35)
        launch_gateway(f"connector-{owner}")
report_verdict(late_count == 0, f"{late_count} of {ROUND_COUNT} flows were delivered out of order")
