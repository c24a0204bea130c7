"""A boot with a stale wall clock erases the month's usage, and with it the budget's limits.

Trigger: a device without a working RTC starts at a date in or after 2026 that is two or more
months old (systemd sets the clock to its own build date), and NTP then corrects the clock.
Expected: the count of the current month is kept.
Failure: it restarts at 0, and bulk flows again on an uplink whose budget is spent.
CONTROL=1 restarts the shop with the correct time. Needs libfaketime.
"""

import json
import socket
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import run_shell, start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    build_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread

STALE_OFFSET_DAYS = -70
BYTE_COUNT = 3_000_000
[FAKETIME_LIBRARY] = map(str, Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))


def set_clock_offset(days):
    with Path(f"{RUN_DIRECTORY}/offset.new").open("w") as file:
        file.write(f"{days:+d}d\n")
    Path(f"{RUN_DIRECTORY}/offset.new").rename(f"{RUN_DIRECTORY}/offset")


def start_shop():
    return start_process(
        "shop",
        "env",
        f"LD_PRELOAD={FAKETIME_LIBRARY}",
        f"FAKETIME_TIMESTAMP_FILE={RUN_DIRECTORY}/offset",
        "FAKETIME_NO_CACHE=1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        BINARY,
        "shop",
        "--config",
        "d/shop-1/config.toml",
    )


def get_used_bytes():
    [status] = json.loads(
        run_shell("shop", f"'{BINARY}' status --json --config d/shop-1/config.toml")
    )
    return status["uplinks"][0]["used_bytes"]


build_single_shop(
    "--hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 --uplink"
    " lte=wan0,metered,budget-mb=5"
)
for node, name in ("hub", "hub-1"), ("hub", "hub-2"), ("dc", "connector-1"):
    start_process(node, BINARY, name[:-2], "--config", f"d/{name}/config.toml")
set_clock_offset(0)
shop = start_shop()
wait_until_connected()
start_echo_server("app", (SERVER_ADDRESS, 25000))
with open_socket("lan", socket.SOCK_STREAM, timeout=20) as client:
    client.connect(PAYMENT_ENDPOINT)
    start_socket_thread(client.sendall, bytes(BYTE_COUNT))
    received_count = 0
    while received_count < BYTE_COUNT:
        received_count += len(client.recv(65536))
time.sleep(2)
used_before = get_used_bytes()
assert used_before > 5_000_000 and not is_echoed("lan", (SERVER_ADDRESS, 25000)), (
    "set-up failed: the budget is not spent"
)

shop.terminate()
shop.wait()
set_clock_offset(0 if IS_CONTROL else STALE_OFFSET_DAYS)
start_shop()
time.sleep(3)
set_clock_offset(0)
time.sleep(3)
used_after, has_bulk = get_used_bytes(), is_echoed("lan", (SERVER_ADDRESS, 25000))
report_verdict(
    used_after >= used_before and not has_bulk,
    f"{used_before} bytes used before the restart, {used_after} after the clock's correction; bulk"
    f" passes: {has_bulk}",
)
