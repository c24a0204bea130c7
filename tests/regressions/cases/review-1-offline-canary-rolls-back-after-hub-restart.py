"""Shops that were offline before a staged push do not count (POL-11, docs/policy.md).

Trigger: one of two canaries is offline, and its hub shows that. Another hub restarts: it is down at
the start of a staged push of the unchanged text, and returns during the watch.
Expected: the candidate is promoted.
Failure: the offline canary counts as one that got worse, and the push rolls back.
CONTROL=1 restarts no hub.
"""

import json
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import add_node
from harness.single_host import run_on_host, run_setup, start_on_host
from harness.sockets import start_thread


def get_active_hub(shop):
    status = json.loads(run_setup(f"status --config {shop}/config.toml --json"))
    return next(it["peer"] for it in status[0]["workers"][0]["tunnels"] if it["active"])


def restart_hub(name):
    time.sleep(4)
    start_on_host(name)


add_node("host")
run_setup("init d --shops 2", ".")
names = "hub-1", "hub-2", "connector-1", "shop-1", "shop-2"
gateways = {name: start_on_host(name) for name in names}
run_setup("policy status --wait 20s")
time.sleep(2)
other_hub = "hub-1" if get_active_hub("shop-2") == "hub-2" else "hub-2"
gateways["shop-2"].kill()
seconds = wait_until(lambda: "1 offline" in run_on_host("status --fleet operator.toml")[1], 30)
assert seconds is not None, "set-up failed: shop-2 is not offline"
if not IS_CONTROL:
    gateways[other_hub].terminate()
    gateways[other_hub].wait()
    time.sleep(3)
    start_thread(restart_hub, other_hub)
status, output = run_on_host("policy push policy.toml --shop shop-1 --shop shop-2 --watch 15s")
report_verdict(status == 0, f"status {status}, {output.splitlines()[-1]!r}")
