"""A shop's upgrade resets new payments if its first connector is out of service.

Trigger: the shop's preferred connector was drained 5 s ago, and the shop has used the other one
since. Tills pay through a [[forward]] (EARLY_ACCEPT=1: intercepted, with `early_accept = true`)
while the shop is upgraded. CONTROL=1 drains the other connector instead.
Expected: every payment is answered, as before and after the upgrade.
Failure: the new process opens the payments of its first round trips on the connector that has
exited.
"""

import collections
import socket
import threading
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, get_option, report_verdict
from harness.cluster import (
    build_topology,
    find_busiest_connector,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
    upgrade_gateway,
)
from harness.single_shop import PAYMENT_ENDPOINT, SERVER_ADDRESS
from harness.sockets import open_socket, start_echo_server, start_thread

USES_EARLY_ACCEPT = get_option("EARLY_ACCEPT", 0)
FORWARD_ADDRESS, PAYMENT_INTERVAL_S, UPGRADE_COUNT = ("10.128.0.1", 8583), 0.01, 2
FORWARD = f"""
[[forward]]
transport = "tcp"
listen = "{FORWARD_ADDRESS[0]}:{FORWARD_ADDRESS[1]}"
destination = "{SERVER_ADDRESS}:8583"
"""
outcomes, is_stopping = [], threading.Event()


def send_payment():
    with open_socket("lan-1", socket.SOCK_STREAM, timeout=10) as till:
        try:
            till.connect(PAYMENT_ENDPOINT if USES_EARLY_ACCEPT else FORWARD_ADDRESS)
            till.sendall(b"payment")
            outcomes.append("answered" if till.recv(100) else "EOF")
        except OSError as error:
            outcomes.append(get_error_name(error))


def send_payments():
    threads = []
    while not is_stopping.wait(PAYMENT_INTERVAL_S):
        threads.append(start_thread(send_payment))
    for payment_thread in threads:
        payment_thread.join()


build_topology(shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False)
with Path(f"{RUN_DIRECTORY}/d/shop-1/config.toml").open("a") as file:
    file.write(FORWARD)
if USES_EARLY_ACCEPT:
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("r+") as file:
        text = file.read().replace('class = "payment"', 'class = "payment"\nearly_accept = true')
        file.seek(0)
        file.write(text)
    assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster()
start_echo_server("app", PAYMENT_ENDPOINT)
preferred = find_busiest_connector("shop-1")
drained = 3 - preferred if IS_CONTROL else preferred
route_to_connectors([3 - drained])
assert (
    run_operator_command(f"drain --config connector-{drained}/config.toml", f"connector-{drained}")[
        0
    ]
    == 0
)
time.sleep(5)

sender = start_thread(send_payments)
time.sleep(2)
assert set(outcomes) == {"answered"}, f"set-up failed: {set(outcomes)} before the upgrade"
for _ in range(UPGRADE_COUNT):
    exit_status, output = upgrade_gateway("shop-1")
    assert exit_status == 0, output
    time.sleep(2)
is_stopping.set()
sender.join()
counts = dict(collections.Counter(outcomes))
report_verdict(set(counts) == {"answered"}, f"payments around {UPGRADE_COUNT} upgrades: {counts}")
