"""A connector sends no shop's traffic in clear, whatever its disk has.

Trigger: a shop with a new prefix is imported. The connector's host boots with its disk from before
that, while the store is down, and a server sends to the new shop.
Expected: the payload does not follow the default route. The host forwards other traffic again once
the store answers, and also during a later restart of the connector alone.
Failure: the guard covers only the shops on the disk.
CONTROL=1 keeps the current disk.
"""

import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell, start_process
from harness.segmented_shop import is_secret_seen, stop_process
from harness.single_shop import (
    build_single_shop,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

CONFIG = "d/connector-1/config.toml"
NEW_TILL, INTERNET_HOST = ("172.30.0.10", 4000), ("203.0.114.7", 4000)


def is_forwarded(destination):
    return is_secret_seen(open_socket("app"), destination, "net", "dc0")


def start_connector():
    process = start_process("dc", BINARY, "connector", "--config", CONFIG)
    assert wait_until(lambda: "nestgate0" in run_shell("dc", "ip link"), 15) is not None
    time.sleep(1)
    return process


build_single_shop()
connector = start_single_shop()["connector-1"]
wait_until_connected()
run_shell("dc", "cp -a d/connector-1/state old-state")
Path(RUN_DIRECTORY, "d/new.csv").write_text("name,prefixes\nnew,172.30.0.0/24\n")
run_on_hub("shops import new.csv")
assert wait_until(lambda: not is_forwarded(NEW_TILL), 15) is not None, "set-up failed: no guard"
stop_process(connector)

if not IS_CONTROL:
    run_shell("dc", "rm -r d/connector-1/state; cp -a old-state d/connector-1/state")
run_shell("dc", f"mv d/store d/absent; '{BINARY}' cleanup; '{BINARY}' guard --config {CONFIG}")
faults = ["in clear after the boot"] * is_forwarded(NEW_TILL)
connector = start_connector()
faults += ["in clear after the start"] * is_forwarded(NEW_TILL)
stop_process(connector)
faults += ["in clear after a stop"] * is_forwarded(NEW_TILL)

run_shell("dc", "rm -rf d/store; mv d/absent d/store")
connector = start_connector()
if wait_until(lambda: is_forwarded(INTERNET_HOST), 15) is None:
    faults.append("nothing is forwarded with the store")
stop_process(connector)
run_shell("dc", "mv d/store d/absent")
start_connector()
faults += ["in clear after a restart"] * is_forwarded(NEW_TILL)
faults += ["nothing is forwarded after a restart"] * (not is_forwarded(INTERNET_HOST))
report_verdict(not faults, "; ".join(faults) or "no payload in clear")
