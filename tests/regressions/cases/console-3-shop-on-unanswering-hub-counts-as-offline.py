"""A shop that may be on a hub that did not answer is `unknown`, not `offline`.

Trigger: the site with the operator and the shop's active hub loses its link to all others. The
shop moves to the other site's hub, and its traffic continues.
Expected: `status --fleet` shows `unknown`.
Failure: it is `offline` with "reaches no hub", because its previous hub still lists it.
CONTROL=1 puts the operator in the site of the standby hub.
"""

import json
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    launch_cluster,
    list_hubs,
    run_operator_command,
)
from harness.nodes import set_node_cut
from harness.sockets import is_echoed


def run_json_command(arguments):
    output = run_operator_command(f"{arguments} --json", operator_node)[1]
    return json.loads(next(line for line in output.splitlines() if line.startswith(("[", "{"))))


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
operator_node = list_hubs(1)[int(IS_CONTROL)]
set_node_cut(operator_node)
time.sleep(15)
seconds = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT), 5)
assert seconds is not None, "set-up failed: the other hub does not serve the shop"
level = run_json_command("status --fleet operator.toml --worst 1")[0]["level"]
report_verdict(level is None, f"a shop whose traffic passes is {level or 'unknown'}")
