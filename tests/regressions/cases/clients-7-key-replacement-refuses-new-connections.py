"""A push that replaces a connector's key refuses connections that it permits.

Trigger: tills open a payment connection every 10 ms. The operator pushes a new key for the
shop's preferred connector, as after a theft. CONTROL=1 replaces the key of the other connector.
Expected: open connections of that connector are reset, but each connect() succeeds, because the
shop tries the pool's other connector for an open that has no answer yet.
Failure: each connect() that is pending at the shop fails with ECONNREFUSED, like one to a
closed port.
"""

import base64
import collections
import os
import re
import socket
import threading
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, report_verdict
from harness.cluster import (
    build_topology,
    find_busiest_connector,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
)
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import open_socket, start_echo_server, start_thread

CONNECT_INTERVAL_S = 0.01
outcomes, is_stopping = [], threading.Event()


def open_connection():
    with open_socket("lan-1", socket.SOCK_STREAM, timeout=10) as till:
        try:
            till.connect(PAYMENT_ENDPOINT)
            outcomes.append("connected")
        except ConnectionResetError:
            outcomes.append("connected")  # The push may reset a connection that was accepted.
        except OSError as error:
            outcomes.append(get_error_name(error))


def open_connections():
    threads = []
    while not is_stopping.wait(CONNECT_INTERVAL_S):
        threads.append(start_thread(open_connection))
    for connection_thread in threads:
        connection_thread.join()


def replace_key(connector):
    key = base64.b64encode(os.urandom(64)).decode()
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("r+") as file:
        pattern = rf'(?<=name = "connector-{connector}"\nkey = ")[^"]*'
        text = re.sub(pattern, key, file.read())
        file.seek(0)
        file.write(text)
    exit_status, output = run_operator_command("policy push policy.toml")
    assert exit_status == 0 and "replaces the key" in output, output


build_topology(shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False)
launch_cluster()
start_echo_server("app", PAYMENT_ENDPOINT)
preferred = find_busiest_connector("shop-1")
replaced = 3 - preferred if IS_CONTROL else preferred
route_to_connectors([3 - replaced])
sender = start_thread(open_connections)
time.sleep(2)
assert set(outcomes) == {"connected"}, f"set-up failed: {set(outcomes)} before the push"
replace_key(replaced)
time.sleep(3)
is_stopping.set()
sender.join()
counts = dict(collections.Counter(outcomes))
report_verdict(set(counts) == {"connected"}, f"connections around the push: {counts}")
