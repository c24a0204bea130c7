"""If the new process crashes before it has connected, the previous program starts again.

Trigger: a connector of the latest release is upgraded in place. The new process is killed after it
has taken over, and before it has reached a shop. The previous program starts again, as documented.
Expected: the connector carries what it carried before, also connections between two shops.
Failure: routing rules of the new process stay, which the previous program never removes.
CONTROL=1 upgrades to the latest release itself, with the same crash.
"""

import os
import re
import shutil
import signal
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology_with_uplinks,
    get_lan_address,
    launch_gateway,
    list_gateways,
    run_operator_command,
    upgrade_gateway,
)
from harness.nodes import run_shell
from harness.sockets import is_echoed, start_echo_server, start_thread

LATEST_RELEASE_BINARY = os.environ["LATEST_RELEASE_BINARY"]
PROGRAM, LOG = Path(RUN_DIRECTORY, "nestgate"), Path(RUN_DIRECTORY, "connector-1.log")
OTHER_SHOP = (get_lan_address(2), 9100)
ACCESS_RULE = """
[[segment]]
name = "devices"
[[access]]
action = "allow"
from = ["devices"]
to = ["devices"]
"""


def install_program(path):
    shutil.copy(path, f"{PROGRAM}.new")
    Path(f"{PROGRAM}.new").rename(PROGRAM)


def is_reached(address, timeout_s):
    return wait_until(lambda: is_echoed("lan-1", address, timeout=8), timeout_s) is not None


def find_successor():
    return re.search(r"a new process has taken over process_id=(\d+)", LOG.read_text())


build_topology_with_uplinks(
    [[("lte", 400, 10, False)]] * 2,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULE)
assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
install_program(LATEST_RELEASE_BINARY)
for gateway in list_gateways():
    launch_gateway(gateway, binary=PROGRAM if gateway == "connector-1" else BINARY)
start_echo_server("app", ECHO_ENDPOINT)
start_echo_server("lan-2", OTHER_SHOP)
assert is_reached(OTHER_SHOP, 40), "set-up failed: no connection between the shops"

install_program(LATEST_RELEASE_BINARY if IS_CONTROL else BINARY)
results = []
upgrade = start_thread(lambda: results.append(upgrade_gateway("connector-1")))
assert wait_until(find_successor, 15) is not None, "set-up failed: no handover"
time.sleep(0.15)
os.kill(int(find_successor()[1]), signal.SIGKILL)
upgrade.join()
print(results[0])
assert "previous program" in results[0][1], "set-up failed: no rollback"
assert is_reached(ECHO_ENDPOINT, 30), "set-up failed: no traffic after the rollback"

is_served = is_reached(OTHER_SHOP, 30)
print(run_shell("connector-1", "ip rule; ip route show table 28262 || true"))
report_verdict(is_served, f"a connection between the shops opens after the rollback: {is_served}")
