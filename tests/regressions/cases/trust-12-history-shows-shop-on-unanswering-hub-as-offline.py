"""`history` shows no outage of a shop that may be on a hub that did not answer (MON-1, MON-4).

Trigger: the site with the operator and the shop's active hub loses its link to all others. The
shop moves to the other site's hub, and its traffic continues.
Expected: the history has `unknown`, like `status --fleet`.
Failure: it has `offline`, which the previous hub has logged.
CONTROL=1 puts the operator in the site of the standby hub.
"""

import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    launch_cluster,
    list_hubs,
    run_operator_command,
)
from harness.nodes import set_node_cut
from harness.sockets import is_echoed


def list_levels():
    output = run_operator_command("history shop-1 --json", operator_node)[1]
    events = json.loads(next(line for line in output.splitlines() if line.startswith("[")))
    return [event["fields"]["health"] for event in events if "health" in event["fields"]]


def has_logged(hub, text):
    return text in Path(RUN_DIRECTORY, f"{hub}.log").read_text()


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
hubs = list_hubs(1)
operator_node = hubs[int(IS_CONTROL)]
seconds = wait_until(lambda: has_logged(hubs[0], "shop health changed"), 30)
assert seconds is not None, "set-up failed: the hub does not monitor the shop"
set_node_cut(operator_node)
if IS_CONTROL:
    time.sleep(5)
else:
    seconds = wait_until(lambda: has_logged(operator_node, "health=offline"), 60)
    assert seconds is not None, "set-up failed: the previous hub logs no outage"
    wait_until(lambda: {"offline", "unknown"} & set(list_levels()), 20)
seconds = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT), 20)
assert seconds is not None, "set-up failed: the other hub does not serve the shop"
levels = list_levels()
report_verdict(
    "offline" not in levels and (IS_CONTROL or "unknown" in levels),
    f"the history of a shop whose traffic passes has {levels}",
)
