"""A reload of a shop resets no flow.

Trigger: tills pay through a TCP [[forward]], while reloads change its `listen` between the LAN
address and 0.0.0.0. Both include the address that the tills use.
Expected: every payment is answered.
Failure: connections that wait in the old listener at the handover are reset.
CONTROL=1 reloads without the change.
"""

import socket
import threading
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, get_error_name, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, receive_exactly, start_thread

RELOAD_COUNT, TILL_COUNT = 20, 8
ADDRESSES = "10.128.0.1:8583", "0.0.0.0:8583"
FORWARD = f"""
[[forward]]
transport = "tcp"
listen = "{ADDRESSES[0]}"
destination = "10.0.5.7:8583"
"""
results, stop_event = [], threading.Event()


def send_payments():
    while not stop_event.wait(0.01):
        try:
            with open_socket("lan", socket.SOCK_STREAM, timeout=5) as till:
                till.connect(("10.128.0.1", 8583))
                till.sendall(bytes(100))
                receive_exactly(till, 100)
            results.append(None)
        except (OSError, EOFError) as error:
            results.append(get_error_name(error))


build_single_shop()
with Path(RUN_DIRECTORY, "d/shop-1/config.toml").open("a") as config:
    config.write(FORWARD)
start_single_shop()
wait_until_connected()
tills = [start_thread(send_payments) for _ in range(TILL_COUNT)]
for index in range(RELOAD_COUNT):
    time.sleep(1)
    if not IS_CONTROL:
        edit_config("shop-1", ADDRESSES[index % 2], ADDRESSES[1 - index % 2])
    run_shell("shop", f"'{BINARY}' upgrade --config d/shop-1/config.toml")
stop_event.set()
for thread in tills:
    thread.join()
errors = [result for result in results if result]
report_verdict(
    not errors, f"{len(errors)} of {len(results)} payments failed in the reloads: {set(errors)}"
)
