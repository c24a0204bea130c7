"""After a series of inventory commands, the published routes follow a fault much too late.

Trigger: an inventory of 4,200 shops with an IPv4 and an IPv6 prefix each. The operator imports
COMMAND_COUNT further shops, one command each, and then connector-1 freezes (SIGSTOP).
CONTROL=1 imports the same shops with one command.
Expected: within about 1.5 s connector-2 publishes metric 9, which outranks the frozen one's 10.
Failure: its main thread first rebuilds the routes and rules once for every queued inventory.
"""

import base64
import os
import re
import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict, wait_until
from harness.cluster import build_topology, launch_cluster, run_operator_command, signal_gateway
from harness.nodes import run_shell

SHOP_COUNT, COMMAND_COUNT = 4200, get_option("COMMAND_COUNT", 30)
MAX_DELAY_S, TIMEOUT_S = 5, 40


def import_shops(indexes):
    with Path(f"{RUN_DIRECTORY}/d/more.csv").open("w") as file:
        file.write("name,prefixes,key\n")
        for index in indexes:
            prefixes = f"10.{130 + index // 256}.{index % 256}.0/24 fd80:{index:x}::/64"
            file.write(f"branch-{index},{prefixes},{base64.b64encode(os.urandom(64)).decode()}\n")
    exit_status, output = run_operator_command("shops import more.csv")
    assert exit_status == 0, output


def list_published_metrics():
    return re.findall(r"metric (\d+)", run_shell("connector-2", "ip route show table 28265"))


def has_outranked_frozen_connector():
    time.sleep(0.2)  # A route dump competes with the connector for CPU time.
    return "20" not in list_published_metrics()


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
import_shops(range(SHOP_COUNT))
assert wait_until(lambda: len(list_published_metrics()) > SHOP_COUNT, 30) is not None, "no routes"
time.sleep(3)
assert set(list_published_metrics()) == {"10", "20"}, "set-up failed: the pool is not complete"

started_at = time.time()
new_indexes = range(SHOP_COUNT, SHOP_COUNT + COMMAND_COUNT)
for indexes in [new_indexes] if IS_CONTROL else [[index] for index in new_indexes]:
    import_shops(indexes)
import_duration = time.time() - started_at
signal_gateway("connector-1", signal.SIGSTOP)
delay = wait_until(has_outranked_frozen_connector, TIMEOUT_S)
report_verdict(
    delay is not None and delay <= MAX_DELAY_S,
    f"{COMMAND_COUNT} shops imported in {import_duration:.1f} s; connector-2 outranks the frozen "
    f"connector after {delay or f'over {TIMEOUT_S}'} s",
)
