"""Real-time datagrams from the data centre are delivered out of order when they change their way
through a pool.

Trigger: two connectors that are 5 ms apart, and a server that sends a real-time flow of 500
datagrams/s to a device. No gateway fails. With TRIGGER=route (the default), the router's route
to the shop changes from the other connector to the flow's owner, as BGP or ECMP do. With
TRIGGER=drain, the route stays on the other connector and the owner gets SIGTERM. CONTROL=1 does
neither.
Expected: a datagram that a later one has overtaken is dropped (docs/connector-pools.md, last
paragraph).
Failure: the device receives the datagrams that were on their way between the connectors after
later ones.
"""

import atexit
import contextlib
import itertools
import signal
import socket
import struct
import time

from harness.case import IS_CONTROL, get_option, report_verdict, sleep_until, wait_until
from harness.cluster import (
    PROCESS_IDS,
    PROCESSES,
    build_topology,
    get_lan_address,
    get_published_metric,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
    signal_gateway,
)
from harness.nodes import NAMESPACE_PATHS, build_delay_line, fork_in_node, run_shell, start_process

TRIGGER = get_option("TRIGGER", "route")
ROUND_COUNT, DELAY_MS, SEND_INTERVAL = 4, get_option("DELAY_MS", 5), get_option("INTERVAL", 0.002)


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
add_delay(other if TRIGGER == "route" else owner)
late_count = 0
for index in range(ROUND_COUNT):
    wait_for_pool()
    route_to_connectors([other])
    device = (get_lan_address(1), 16000 + index)
    get_numbers, wait_for_sender = (
        fork_in_node("lan-1", receive_numbers, device),
        fork_in_node("app", send_datagrams, device),
    )
    time.sleep(2)
    if not IS_CONTROL:
        (
            route_to_connectors([owner])
            if TRIGGER == "route"
            else signal_gateway(f"connector-{owner}", signal.SIGTERM)
        )
    wait_for_sender()
    numbers = get_numbers()
    assert len(numbers) > 2 / SEND_INTERVAL, "set-up failed: the flow does not work"
    assert max(numbers) > 3.5 / SEND_INTERVAL, "the flow did not continue to its end"
    inversions = [
        (previous, number) for previous, number in itertools.pairwise(numbers) if number <= previous
    ]
    print(f"received {len(numbers)}; out of order (previous, next): {inversions}")
    late_count += bool(inversions)
    if PROCESSES[f"connector-{owner}"].poll() is not None:
        launch_gateway(f"connector-{owner}")
report_verdict(late_count == 0, f"{late_count} of {ROUND_COUNT} flows were delivered out of order")
