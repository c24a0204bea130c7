"""Two devices with one key are shown for 10 minutes.

Trigger: a second device uses a shop's key until the fleet status shows the conflict, and stops.
The shop is then reloaded.
Expected: the status still shows the conflict.
Failure: the shop is `healthy`, a few seconds after the conflict.
CONTROL=1 does not reload the shop.
"""

import json
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    run_operator_command,
    upgrade_gateway,
)
from harness.nodes import run_shell
from harness.single_shop import edit_config
from harness.sockets import is_echoed


def has_conflict():
    output = run_operator_command("status --fleet operator.toml --worst 2 --json")[1]
    shop = next(it for it in json.loads(output) if it["name"] == "shop-1")
    return bool(shop["health"]) and "key_conflict" in shop["health"]["faults"]


build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
kill_gateway("shop-2")
run_shell("shop-2", "cp d/shop-1/gateway.key d/shop-2; rm -r d/shop-2/state")
edit_config("shop-2", 'name = "shop-2"', 'name = "shop-1"')
launch_gateway("shop-2")
assert wait_until(has_conflict, 30) is not None, "set-up failed: no conflict"
time.sleep(8)
kill_gateway("shop-2")
assert wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT), 30) is not None
time.sleep(3)
if not IS_CONTROL:
    assert upgrade_gateway("shop-1")[0] == 0, "set-up failed: no reload"
time.sleep(3)
report_verdict(has_conflict(), f"the status shows the conflict: {has_conflict()}")
