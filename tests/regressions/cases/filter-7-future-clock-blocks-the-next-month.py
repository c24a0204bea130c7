"""Usage counts per UTC month (UPL-6), also after a start with a wall clock that was ahead.

Trigger: a shop first starts with a clock that is years ahead, then with a correct one. It spends
its budget. It is off when the month ends, and starts with a correct clock in the next one.
Expected: the count restarts, and bulk passes.
Failure: the stored month is still the future one, so the old count and its limits stay.
CONTROL=1 has a correct clock at the first start. Needs libfaketime.
"""

import json
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import run_shell, start_process
from harness.single_shop import SERVER_ADDRESS, build_single_shop, wait_until_connected
from harness.sockets import is_echoed, open_socket, start_echo_server

WRONG_OFFSET_DAYS, PREVIOUS_MONTH_OFFSET_DAYS = 900, -35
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
# The hubs start later, so that no handshake depends on the faked clock.
set_clock_offset(PREVIOUS_MONTH_OFFSET_DAYS if IS_CONTROL else WRONG_OFFSET_DAYS)
shop = start_shop()
time.sleep(4)
shop.terminate()
shop.wait()
set_clock_offset(PREVIOUS_MONTH_OFFSET_DAYS)
shop = start_shop()
time.sleep(4)
with open_socket("net") as sender:
    for _ in range(6000):
        sender.sendto(bytes(1000), ("198.51.100.2", 9))
time.sleep(3)
used_before = get_used_bytes()
assert used_before > 5_000_000, "set-up failed: the budget is not spent"
shop.terminate()
shop.wait()

set_clock_offset(0)
for node, name in ("hub", "hub-1"), ("hub", "hub-2"), ("dc", "connector-1"):
    start_process(node, BINARY, name[:-2], "--config", f"d/{name}/config.toml")
start_shop()
wait_until_connected()
start_echo_server("app", (SERVER_ADDRESS, 25000))
time.sleep(3)
used_after, has_bulk = get_used_bytes(), is_echoed("lan", (SERVER_ADDRESS, 25000), timeout=3)
report_verdict(
    used_after < 1_000_000 and has_bulk,
    f"{used_before} bytes used in one month, {used_after} at the first start in the next; bulk"
    f" passes: {has_bulk}",
)
