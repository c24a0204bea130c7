"""A shop whose last three payments have failed stays `failing` through a reload.

Trigger: the server refuses three payments. The shop is then reloaded, and no payment follows.
Expected: `failing`.
Failure: `healthy`, with no failed payment, 10 s after the failures.
CONTROL=1 does not reload the shop.
"""

import json
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import build_topology, launch_cluster, run_operator_command, upgrade_gateway
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import is_echoed


def get_level():
    output = run_operator_command("status --fleet operator.toml --worst 1 --json")[1]
    return json.loads(output)[0]["level"]


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
for _ in range(3):
    assert not is_echoed("lan-1", PAYMENT_ENDPOINT)
assert wait_until(lambda: get_level() == "failing", 10) is not None, "set-up failed: not failing"
if not IS_CONTROL:
    assert upgrade_gateway("shop-1")[0] == 0, "set-up failed: no reload"
time.sleep(8)
level = get_level()
report_verdict(level == "failing", f"a shop whose last three payments have failed is {level}")
