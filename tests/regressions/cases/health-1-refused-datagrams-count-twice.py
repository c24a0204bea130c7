"""`call ended` counts each datagram once.

Trigger: a shop is cut off for the last 3 s of a call of 6 s. Its connector holds each refused
datagram while it asks the other connector for a path.
Expected: the loss toward the shop is that of the datagrams for which the server has got an error.
Failure: the held datagrams count twice, so the loss is over 10 points higher.
CONTROL=1 has only one connector.
"""

import json
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    build_topology,
    drop_packets,
    launch_cluster,
    run_operator_command,
    start_call,
)


def list_reported_losses():
    events = json.loads(run_operator_command("history shop-1 --json")[1])
    calls = [it["fields"] for it in events if it["message"] == "call ended"]
    return [call["loss_pct"] for call in calls if call["direction"] == "down"]


build_topology(
    shop_count=1, hub_count=2, connector_count=2 - IS_CONTROL, has_etcd=False, has_lte=False
)
launch_cluster()
get_records = start_call(1, time.time() + 6)
time.sleep(3)
drop_packets("ip saddr 172.22.1.2", "ip daddr 172.22.1.2")
down = get_records()[1]
assert wait_until(list_reported_losses, 20) is not None, "set-up failed: no `call ended`"
reported_pct = list_reported_losses()[0]
refused_pct = 100 * len(down["refused"]) / len(down["sent"])
report_verdict(
    reported_pct < refused_pct + 4,
    f"the reported loss is {reported_pct}%, and {refused_pct:.2f}% got an error",
)
