"""SIGTERM or `drain` ends a shop in 2 s, also during an upgrade; `drain` returns after the exit.

Trigger: a shop with 2,000 open connections is upgraded. The stop arrives while the old process
transfers its state, which starts when its thread `handover` ends. STOP=drain uses that command.
Expected: no gateway process runs 8 s later.
Failure: the stop is discarded, `upgrade` succeeds, and the new process runs on.
CONTROL=1 sends the stop just before, when that thread starts.
"""

import atexit
import contextlib
import signal
import socket
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, get_option, kill_children, report_verdict
from harness.cluster import run_operator_command
from harness.nodes import start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket

ADDRESS, CONNECTION_COUNT = (SERVER_ADDRESS, 25000), get_option("CONNECTION_COUNT", 2000)
CONFIG_OPTION = "--config shop-1/config.toml"


def has_handover_thread(process):
    for path in Path(f"/proc/{process.pid}/task").glob("*/comm"):
        with contextlib.suppress(OSError):
            if path.read_text().strip() == "handover":
                return True
    return False


def wait_for_handover_thread(process, expected):
    deadline = time.time() + 10
    while has_handover_thread(process) != expected:
        assert time.time() < deadline, "set-up failed: the handover was not observed"


def is_running():
    return run_operator_command(f"status {CONFIG_OPTION}", "shop")[0] == 0


build_single_shop()
atexit.register(kill_children)
shop = start_single_shop()["shop-1"]
wait_until_connected()
listener = open_socket("app", socket.SOCK_STREAM, ADDRESS)
listener.listen()
connections = []
for _ in range(CONNECTION_COUNT):
    client = open_socket("lan", socket.SOCK_STREAM, timeout=5)
    client.connect(ADDRESS)
    connections.append((client, listener.accept()[0]))

upgrade = start_process("shop", BINARY, "upgrade", "--config", "d/shop-1/config.toml")
wait_for_handover_thread(shop, True)
if not IS_CONTROL:
    wait_for_handover_thread(shop, False)
    time.sleep(0.002)
if get_option("STOP", "signal") == "drain":
    print("drain:", run_operator_command(f"drain {CONFIG_OPTION}", "shop"))
else:
    shop.send_signal(signal.SIGTERM)
time.sleep(8)
has_stopped = not is_running()
report_verdict(
    has_stopped,
    f"the gateway has stopped: {has_stopped}; it carries new connections:"
    f" {is_echoed('lan', PAYMENT_ENDPOINT)}; exit status of `upgrade`: {upgrade.poll()}",
)
