"""A shop never acts on a version below one that it has acknowledged, also with an old disk (POL-1).

Trigger: version 2 lists only hub-1. That hub and the connector lose the store, and hub-1 is paused.
Version 3 keeps hub-1 and adds hub-2. The shop applies it, holds its acknowledgement, and restarts.
Later it starts with its disk of version 2, while hub-1 runs again and hub-2 is down.
Expected: the shop has not acknowledged version 3, or does not act on version 2.
Failure: the restarted shop acknowledges version 3 at once, and later acts on version 2.
CONTROL=1 leaves out the first restart.
"""

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.replaced_hub import (
    GATEWAYS,
    get_acknowledged_version,
    get_shop_version,
    restart_with_old_disk,
    start_with_first_hub,
    stop_gateway,
)
from harness.single_host import run_setup, start_on_host

start_with_first_hub(["hub-1", "connector-1"])
run_setup("policy push policy.toml")
assert wait_until(lambda: get_shop_version() == 3, 40) is not None, "set-up failed: no version"
wait_until(lambda: get_acknowledged_version() == 3, 3)
if not IS_CONTROL:
    stop_gateway("shop-1")
    GATEWAYS["shop-1"] = start_on_host("shop-1")
wait_until(lambda: get_acknowledged_version() == 3, 10)
acknowledged = get_acknowledged_version()
stop_gateway("hub-2")
version = restart_with_old_disk(has_second_hub=False)
report_verdict(
    version is None or version >= acknowledged,
    f"the shop acts on version {version}; acknowledged: {acknowledged}",
)
