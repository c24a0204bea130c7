"""The admin socket answers every request while `upgrade` replaces the process.

Trigger: a client requests the status without a pause while a shop is upgraded ten times.
Expected: each request gets a complete answer.
Failure: the old process accepts a request after its commit, and closes it without an answer.
CONTROL=1 leaves out the upgrades.
"""

import atexit
import json
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from threading import Event

from harness.case import IS_CONTROL, RUN_DIRECTORY, kill_children, report_verdict
from harness.cluster import run_operator_command
from harness.single_shop import build_single_shop, start_single_shop, wait_until_connected


def is_status_answered():
    with socket.socket(socket.AF_UNIX) as stream:
        stream.settimeout(20)
        try:
            stream.connect(f"{RUN_DIRECTORY}/d/shop-1/state/admin.sock")
            stream.sendall(b"status\n")
            return "workers" in json.load(stream.makefile())
        except (OSError, ValueError):
            return False


def poll_status(stop):
    results = []
    while not stop.is_set():
        results.append(is_status_answered())
    return results


build_single_shop()
atexit.register(kill_children)
start_single_shop()
wait_until_connected()
assert is_status_answered(), "set-up failed: the shop gives no status"
stop = Event()
with ThreadPoolExecutor() as executor:
    future = executor.submit(poll_status, stop)
    statuses = []
    for _ in range(0 if IS_CONTROL else 10):
        statuses.append(run_operator_command("upgrade --config shop-1/config.toml", "shop")[0])
    time.sleep(1)
    stop.set()
results = future.result()
report_verdict(
    all(results) and not any(statuses),
    f"{results.count(False)} of {len(results)} requests got no answer;"
    f" exit statuses of `upgrade`: {statuses}",
)
