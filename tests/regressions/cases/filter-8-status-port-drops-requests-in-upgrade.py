"""The status port answers every request while `upgrade` replaces the process.

Trigger: that of handover-1, on `metrics_address`: four clients request /metrics without a pause
while a shop is upgraded ten times.
Expected: each request gets a complete answer.
Failure: the old process accepts a request after its commit, and closes it without an answer.
CONTROL=1 leaves out the upgrades.
"""

import atexit
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from harness.case import IS_CONTROL, kill_children, report_verdict
from harness.cluster import run_operator_command
from harness.single_shop import (
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket


def is_status_answered():
    with open_socket("shop", socket.SOCK_STREAM, timeout=20) as stream:
        try:
            stream.connect(("127.0.0.1", 9564))
            stream.sendall(b"GET /metrics HTTP/1.1\r\n\r\n")
            return stream.makefile("rb").read().startswith(b"HTTP/1.1 200")
        except OSError:
            return False


def poll_status(stop):
    results = []
    while not stop.is_set():
        results.append(is_status_answered())
    return results


build_single_shop()
edit_config("shop-1", "[gateway]\n", '[gateway]\nmetrics_address = "127.0.0.1:9564"\n')
atexit.register(kill_children)
start_single_shop()
wait_until_connected()
assert is_status_answered(), "set-up failed: the shop gives no status"
stop = Event()
with ThreadPoolExecutor() as executor:
    futures = [executor.submit(poll_status, stop) for _ in range(4)]
    statuses = []
    for _ in range(0 if IS_CONTROL else 10):
        statuses.append(run_operator_command("upgrade --config shop-1/config.toml", "shop")[0])
    time.sleep(1)
    stop.set()
results = [result for future in futures for result in future.result()]
report_verdict(
    all(results) and not any(statuses),
    f"{results.count(False)} of {len(results)} requests got no answer;"
    f" exit statuses of `upgrade`: {statuses}",
)
