"""If the new process crashes before it has connected, the previous program runs as before.

Trigger: that of admin-2, on a connector with `interfaces`. After the rollback, the operator adds
the interface of a second server network to that list, and reloads the latest release.
Expected: a server on that network reaches a till.
Failure: routing rules of the new process stay, and silently drop the added interface's packets.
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
    build_topology_with_uplinks,
    get_lan_address,
    launch_gateway,
    list_gateways,
    upgrade_gateway,
)
from harness.nodes import add_node, connect_nodes, run_shell
from harness.single_shop import edit_config
from harness.sockets import is_echoed, start_echo_server, start_thread

LATEST_RELEASE_BINARY = os.environ["LATEST_RELEASE_BINARY"]
PROGRAM, LOG = Path(RUN_DIRECTORY, "nestgate"), Path(RUN_DIRECTORY, "connector-1.log")
TILL_ENDPOINT = (get_lan_address(1), 9100)


def install_program(path):
    shutil.copy(path, f"{PROGRAM}.new")
    Path(f"{PROGRAM}.new").rename(PROGRAM)


def is_till_reached(node):
    return wait_until(lambda: is_echoed(node, TILL_ENDPOINT, timeout=5), 25) is not None


def find_successor():
    return re.search(r"a new process has taken over process_id=(\d+)", LOG.read_text())


build_topology_with_uplinks(
    [[("lte", 400, 10, False)]], hub_count=2, connector_count=1, has_etcd=False, connector_workers=1
)
edit_config("connector-1", "interfaces = []", 'interfaces = ["app0"]')
add_node("app-2")
connect_nodes("app-2", "eth0", "10.0.6.7", "connector-1", "app1", "10.0.6.1")
install_program(LATEST_RELEASE_BINARY)
for gateway in list_gateways():
    launch_gateway(gateway, binary=PROGRAM if gateway == "connector-1" else BINARY)
start_echo_server("lan-1", TILL_ENDPOINT)
assert is_till_reached("app"), "set-up failed: no tunnel"

install_program(LATEST_RELEASE_BINARY if IS_CONTROL else BINARY)
results = []
upgrade = start_thread(lambda: results.append(upgrade_gateway("connector-1")))
assert wait_until(find_successor, 15) is not None, "set-up failed: no handover"
time.sleep(0.3)
os.kill(int(find_successor()[1]), signal.SIGKILL)
upgrade.join()
assert "previous program" in results[0][1], "set-up failed: no rollback"
assert is_till_reached("app"), "set-up failed: no traffic after the rollback"

install_program(LATEST_RELEASE_BINARY)
edit_config("connector-1", '["app0"]', '["app0", "app1"]')
exit_status, output = upgrade_gateway("connector-1")
assert exit_status == 0, f"set-up failed: {output}"
is_served = is_till_reached("app-2")
print(run_shell("connector-1", "ip rule; ip route show table 28271 || true"))
report_verdict(is_served, f"a server behind the added interface reaches the till: {is_served}")
