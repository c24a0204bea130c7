"""No device can take what others need: 1/8 of the memory is reserved for payments and voice.

Trigger: one device in each of three shops opens bulk connections while they are idle. The server
then sends on all of them, and the devices stop reading. The connector has a small
`memory_limit_mb`, so that this takes CONNECTION_COUNT connections per device.
Expected: the tills of all four shops still get their payments through.
Failure: the connector refuses every payment of the three shops for as long as the devices stall.
CONTROL=1 gives all of the connections to one device.
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import SHOP_NUMBERS, build_topology, launch_cluster
from harness.nodes import run_shell
from harness.single_shop import PAYMENT_ENDPOINT, SERVER_ADDRESS, edit_config
from harness.sockets import is_echoed, open_socket, start_echo_server

ADDRESS, PROBE_COUNT = (SERVER_ADDRESS, 25000), 10
CONNECTION_COUNT = get_option("CONNECTION_COUNT", 80)
MEMORY_LIMIT_MB = get_option("MEMORY_LIMIT_MB", 64)


def count_failed_payments(shop):
    return sum(
        not is_echoed(f"lan-{shop}", PAYMENT_ENDPOINT, timeout=2) for _ in range(PROBE_COUNT)
    )


build_topology(
    shop_count=4, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
edit_config("connector-1", "[gateway]\n", f"[gateway]\nmemory_limit_mb = {MEMORY_LIMIT_MB}\n")
for shop in SHOP_NUMBERS:
    run_shell(f"lan-{shop}", f"ip addr add 10.128.{shop - 1}.11/24 dev eth0")
launch_cluster()
start_echo_server("app", PAYMENT_ENDPOINT)
assert not any(map(count_failed_payments, SHOP_NUMBERS)), "set-up failed: payments fail"
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS, timeout=5)
listener.listen()
connections = []
for shop in [1, 1, 1] if IS_CONTROL else [1, 2, 3]:
    for _ in range(CONNECTION_COUNT):
        client = open_socket(f"lan-{shop}", socket.SOCK_STREAM, (f"10.128.{shop - 1}.11", 0), 5)
        client.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4096)
        with contextlib.suppress(ConnectionRefusedError):
            client.connect(ADDRESS)
            connections.append((client, listener.accept()[0]))
for _ in range(10):
    for _, server in connections:
        with contextlib.suppress(OSError):
            server.send(bytes(65536), socket.MSG_DONTWAIT)
    time.sleep(0.3)
time.sleep(10)
failure_counts = [count_failed_payments(shop) for shop in SHOP_NUMBERS]
report_verdict(
    not any(failure_counts), f"failed payments of {PROBE_COUNT}, by shop: {failure_counts}"
)
