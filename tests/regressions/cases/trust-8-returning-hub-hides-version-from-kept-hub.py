"""A shop acknowledges a version only once a hub of its previous version has it.

Trigger: version 2 lists only hub-1, which then loses the store and is paused. Version 3 adds hub-2
again, which the shop's configuration lists.
Expected: the shop applies version 3, and acknowledges it only after hub-1 has continued.
Failure: it acknowledges at once, although hub-1 alone would confirm version 2 to an old disk.
CONTROL=1 pushes version 3 without hub-1, and expects its acknowledgement.
"""

import signal

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.replaced_hub import (
    GATEWAYS,
    get_acknowledged_version,
    get_shop_version,
    replace_first_hub,
    start_with_first_hub,
)
from harness.single_host import run_setup

start_with_first_hub(["hub-1"])
is_early = False
if IS_CONTROL:
    replace_first_hub()
else:
    run_setup("policy push policy.toml")
    assert wait_until(lambda: get_shop_version() == 3, 40) is not None, "set-up failed: no version"
    is_early = wait_until(lambda: get_acknowledged_version() == 3, 3) is not None
    GATEWAYS["hub-1"].send_signal(signal.SIGCONT)
    is_acknowledged = wait_until(lambda: get_acknowledged_version() == 3, 40) is not None
    assert is_acknowledged, "version 3 is never acknowledged"
report_verdict(not is_early, f"acknowledged while hub-1 was paused: {is_early}")
