"""Shops that were offline before a staged push do not count (POL-11, docs/policy.md).

Trigger: a hub is paused. One of two canaries moves from it to the other hub, and is then switched
off. 20 s later the unchanged text is staged. The paused hub continues during the watch.
Expected: the candidate is promoted.
Failure: the offline canary counts as one that got worse, and the push rolls back.
CONTROL=1 continues the hub before the push.
"""

import json
import signal
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import add_node
from harness.single_host import run_on_host, run_setup, start_on_host
from harness.sockets import start_thread


def get_active_hub(shop):
    status = json.loads(run_setup(f"status --config {shop}/config.toml --json"))
    return next(it["peer"] for it in status[0]["workers"][0]["tunnels"] if it["active"])


def continue_hub(process):
    time.sleep(9)
    process.send_signal(signal.SIGCONT)


add_node("host")
run_setup("init d --shops 2", ".")
names = "hub-1", "hub-2", "connector-1", "shop-1", "shop-2"
gateways = {name: start_on_host(name) for name in names}
run_setup("policy status --wait 20s")
time.sleep(2)
hub = gateways[get_active_hub("shop-2")]
hub.send_signal(signal.SIGSTOP)
time.sleep(4)
gateways["shop-2"].kill()
if IS_CONTROL:
    continue_hub(hub)
time.sleep(20)
if not IS_CONTROL:
    start_thread(continue_hub, hub)
status, output = run_on_host("policy push policy.toml --shop shop-1 --shop shop-2 --watch 15s")
report_verdict(status == 0, f"status {status}, {output.splitlines()[-1]!r}")
