"""An upgrade keeps a gateway's service, whatever idle connections it has.

Trigger: a connector of the latest release with the default memory limit has STREAM_COUNT idle
connections, and is upgraded in place. CONTROL=1 upgrades it to that release itself.
Expected: the connections stay open, and new bulk connections and payments work as before.
Failure: each new bulk connection is refused for as long as the idle ones exist.
"""

import os
import select
import shutil
import socket
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    SHOP_NUMBERS,
    build_topology,
    launch_gateway,
    list_gateways,
    upgrade_gateway,
)
from harness.single_shop import PAYMENT_ENDPOINT, SERVER_ADDRESS, edit_config
from harness.sockets import is_echoed, open_socket, start_echo_server

LATEST_RELEASE_BINARY = os.environ["LATEST_RELEASE_BINARY"]
PROGRAM, IDLE_ENDPOINT = Path(RUN_DIRECTORY, "nestgate"), (SERVER_ADDRESS, 9000)
STREAM_COUNT, LIMIT_MB = get_option("STREAM_COUNT", 6000), get_option("LIMIT_MB", 768)


def install_program(path):
    shutil.copy(path, f"{PROGRAM}.new")
    Path(f"{PROGRAM}.new").rename(PROGRAM)


def count_echoes(endpoint):
    return sum(is_echoed("lan-1", endpoint, timeout=3) for _ in range(5))


build_topology(3, 1, 1, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1)
edit_config("connector-1", "[gateway]\n", f"[gateway]\nmemory_limit_mb = {LIMIT_MB}\n")
install_program(LATEST_RELEASE_BINARY)
for gateway in list_gateways():
    launch_gateway(gateway, binary=PROGRAM if gateway == "connector-1" else LATEST_RELEASE_BINARY)
start_echo_server("app", ECHO_ENDPOINT)
start_echo_server("app", PAYMENT_ENDPOINT)
for shop in SHOP_NUMBERS:
    seconds = wait_until(lambda shop=shop: is_echoed(f"lan-{shop}", ECHO_ENDPOINT), 30)
    assert seconds is not None, "set-up failed: no tunnel"
listener = open_socket("app", socket.SOCK_STREAM, IDLE_ENDPOINT, timeout=10)
listener.listen(999)
connections, poller = [], select.poll()
for _ in range(STREAM_COUNT // 100):
    for index in range(100):
        client = open_socket(f"lan-{index % 3 + 1}", socket.SOCK_STREAM, timeout=0)
        client.connect_ex(IDLE_ENDPOINT)
        connections.append(client)
        poller.register(client, select.POLLIN)
    connections += [listener.accept()[0] for _ in range(100)]
time.sleep(2)
assert count_echoes(ECHO_ENDPOINT) == 5 and not poller.poll(0), "set-up failed: refused before"

install_program(LATEST_RELEASE_BINARY if IS_CONTROL else BINARY)
exit_status, output = upgrade_gateway("connector-1")
assert exit_status == 0, f"set-up failed: {output}"
time.sleep(15)
bulk_count, payment_count = count_echoes(ECHO_ENDPOINT), count_echoes(PAYMENT_ENDPOINT)
reset_count = len(poller.poll(0))
report_verdict(
    (bulk_count, payment_count, reset_count) == (5, 5, 0),
    f"15 s after the upgrade, {bulk_count} of 5 bulk connections and {payment_count} of 5 payments"
    f" work; {reset_count} of {STREAM_COUNT} idle connections are reset",
)
