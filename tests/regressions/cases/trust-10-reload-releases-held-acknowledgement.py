"""A shop's reload releases no acknowledgement that it withholds (POL-1, UPG-1).

Trigger: version 2 lists only hub-1, which then loses the store and is paused. Version 3 adds hub-2
again. The shop applies it, withholds its acknowledgement, and is reloaded.
Expected: it acknowledges version 3 only after hub-1 has continued.
Failure: the new process acknowledges at once.
CONTROL=1 leaves out the reload.
"""

import signal

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.replaced_hub import (
    GATEWAYS,
    get_acknowledged_version,
    get_shop_version,
    start_with_first_hub,
)
from harness.single_host import run_setup

start_with_first_hub(["hub-1"])
run_setup("policy push policy.toml")
assert wait_until(lambda: get_shop_version() == 3, 40) is not None, "set-up failed: no version"
if not IS_CONTROL:
    run_setup("upgrade --config shop-1/config.toml")
is_early = wait_until(lambda: get_acknowledged_version() == 3, 3) is not None
GATEWAYS["hub-1"].send_signal(signal.SIGCONT)
is_acknowledged = wait_until(lambda: get_acknowledged_version() == 3, 40) is not None
assert is_acknowledged, "version 3 is never acknowledged"
report_verdict(not is_early, f"acknowledged while hub-1 was paused: {is_early}")
