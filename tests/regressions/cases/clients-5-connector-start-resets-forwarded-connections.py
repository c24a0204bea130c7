"""A connector that has started resets the connections to some of its forwards.

Trigger: a connector with two workers has a TCP [[forward]] to each of SHOP_COUNT shops. It
starts, and clients connect as soon as a port is open. CONTROL=1 gives it one worker.
Expected: a connection that the forward accepts waits for the policy, and is then answered.
Failure: for the shops of worker 1, it is reset.
"""

import collections
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, report_verdict
from harness.cluster import (
    build_topology,
    get_lan_address,
    launch_cluster,
    launch_gateway,
    run_operator_command,
)
from harness.sockets import open_socket, start_echo_server, start_thread

SHOP_COUNT, RESTART_COUNT = 6, 2
CONNECTOR_IP, DEVICE_PORT = "10.0.11.2", 9100
FORWARD = '\n[[forward]]\ntransport = "tcp"\nlisten = "{}:{}"\ndestination = "{}:{}"\n'
outcomes = []


def send_request(shop):
    with open_socket("app", socket.SOCK_STREAM, timeout=10) as client:
        try:
            client.connect((CONNECTOR_IP, 9000 + shop))
            client.sendall(b"request")
            outcomes.append("answered" if client.recv(100) else "EOF")
        except ConnectionRefusedError:
            pass  # The port is not open yet.
        except OSError as error:
            outcomes.append(get_error_name(error))


shops = range(1, SHOP_COUNT + 1)
build_topology(
    shop_count=SHOP_COUNT,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    connector_workers=1 if IS_CONTROL else 2,
)
for shop in shops:
    start_echo_server(f"lan-{shop}", (get_lan_address(shop), DEVICE_PORT))
    with Path(f"{RUN_DIRECTORY}/d/connector-1/config.toml").open("a") as file:
        file.write(FORWARD.format(CONNECTOR_IP, 9000 + shop, get_lan_address(shop), DEVICE_PORT))
launch_cluster()
for _ in range(RESTART_COUNT):
    assert run_operator_command("drain --config connector-1/config.toml", "connector-1")[0] == 0
    launch_gateway("connector-1")
    threads, ends_at = [], time.time() + 3
    while time.time() < ends_at:
        threads += [start_thread(send_request, shop) for shop in shops]
        time.sleep(0.05)
    for request_thread in threads:
        request_thread.join()
counts = dict(collections.Counter(outcomes))
report_verdict(
    set(counts) == {"answered"}, f"accepted connections after {RESTART_COUNT} starts: {counts}"
)
