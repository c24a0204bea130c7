"""A push that changes a hub's `workers` cuts off shops that use that hub, until they change hub.

Trigger: the operator gives each hub two workers: edits its configuration, restarts the hubs one
at a time, and then pushes the policy with `workers = 2`. All gateways run and all links work.
CONTROL=1 restarts the hubs and pushes the policy with `workers` unchanged.
Expected: every shop's open connection continues within 3 s, and new connections work.
Failure: the shops that stay on worker 0 get nothing from the connector any more. Their
connections stall, new ones time out, and the shops do not change to the standby hub.
"""

import atexit
import contextlib
import signal
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict
from harness.cluster import (
    PROCESS_IDS,
    PROCESSES,
    build_topology,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    run_operator_command,
    signal_gateway,
)
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import is_echoed, open_socket, receive_exactly, start_thread

OBSERVATION_SECONDS = get_option("OBSERVE", 20)
SHOP_COUNT, ECHO = 8, (SERVER_ADDRESS, 8590)


def exchange_messages(connection, state):
    with contextlib.suppress(OSError, EOFError):
        while True:
            connection.sendall(bytes(100))
            receive_exactly(connection, 100)
            state["answered_at"] = time.time()
            time.sleep(0.05)


build_topology(
    shop_count=SHOP_COUNT,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
shops = range(1, SHOP_COUNT + 1)
states = {shop: dict(answered_at=time.time()) for shop in shops}
for shop in shops:
    connection = open_socket(f"lan-{shop}", socket.SOCK_STREAM)
    connection.connect(ECHO)
    start_thread(exchange_messages, connection, states[shop])
workers = "workers = 1" if IS_CONTROL else "workers = 2"
for hub in "hub-1", "hub-2":
    edit_config(hub, "workers = 1", workers)
    signal_gateway(hub, signal.SIGTERM)
    PROCESSES[hub].wait(15)
    launch_gateway(hub)
    time.sleep(4)
assert all(is_echoed(f"lan-{shop}", ECHO, timeout=3) for shop in shops), (
    "set-up failed: no traffic before the push"
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("r+") as file:
    text = file.read().replace("workers = 1", workers)
    file.seek(0)
    file.write(text + "\n# next version\n")
exit_status, output = run_operator_command("policy push policy.toml")
assert exit_status == 0, output
time.sleep(OBSERVATION_SECONDS)
stalls = {shop: round(time.time() - state["answered_at"], 1) for shop, state in states.items()}
dead_shops = [
    shop for shop in shops if stalls[shop] > 3 or not is_echoed(f"lan-{shop}", ECHO, timeout=3)
]
print("seconds since the last answer:", stalls)
report_verdict(
    not dead_shops,
    f"{len(dead_shops)} of {SHOP_COUNT} shops carry nothing {OBSERVATION_SECONDS} s after the push",
)
