"""A shop does not leave a hub whose leg is full in the direction toward the shops.

Trigger: the leg between the connector and the shop's active hub carries 10 Mbit/s in each
direction. The standby hub's leg has no limit, and the uplink carries 50 Mbit/s. A device
downloads without pause. CONTROL=1 uploads.
Expected: "A hub or leg stays full: each of its shops moves to its standby hub after 2 to 20 s"
(docs/overload.md).
Failure: the connector limits the download, but no hub reports that, so the shop stays on the
full leg.
"""

import atexit
import socket
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    get_active_hub,
    kill_gateway,
    launch_cluster,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_socket_thread

DURATION_SECONDS, SERVER = 45, (SERVER_ADDRESS, 25000)


def limit_rate(device, source):
    run_shell(
        "net",
        f"""tc qdisc add dev {device} root handle 1: htb
        tc class add dev {device} parent 1: classid 1:1 htb rate 10mbit burst 16k
        tc qdisc add dev {device} parent 1:1 tbf rate 10mbit burst 16k latency 200ms
        tc filter add dev {device} parent 1: protocol ip u32 match ip src {source} flowid 1:1""",
    )


def send_data(connection):
    while True:
        connection.sendall(bytes(65536))


def receive_data(connection):
    while data := connection.recv(1 << 17):
        counters["received_bytes"] += len(data)


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, fiber_mbit=50
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
full_hub = get_active_hub("shop-1")
limit_rate(f"hub{full_hub[-1]}", "172.21.1.1")
limit_rate("dc1", f"172.20.{full_hub[-1]}.1")
listener = open_socket("app", socket.SOCK_STREAM, SERVER)
listener.listen()
device = open_socket("lan-1", socket.SOCK_STREAM)
device.connect(SERVER)
server, counters = listener.accept()[0], dict(received_bytes=0)
start_socket_thread(send_data, device if IS_CONTROL else server)
start_socket_thread(receive_data, server if IS_CONTROL else device)
move_seconds = wait_until(
    lambda: time.sleep(1) or get_active_hub("shop-1") != full_hub, DURATION_SECONDS
)
time.sleep(3)
start_bytes = counters["received_bytes"]
time.sleep(5)
rate_mbit = (counters["received_bytes"] - start_bytes) * 8 / 5e6
outcome = (
    f"did not change hub in {DURATION_SECONDS} s"
    if move_seconds is None
    else f"changed hub after {move_seconds} s"
)
report_verdict(
    move_seconds is not None and move_seconds < 30,
    f"the shop {outcome}; the transfer then had {rate_mbit:.1f} Mbit/s",
)
