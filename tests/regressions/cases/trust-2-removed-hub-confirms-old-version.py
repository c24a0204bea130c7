"""A shop never acts on an older version after it has acknowledged a newer one.

Trigger: version 2 lists only hub-1, which then loses the store and is paused. Version 3 replaces
it with hub-2, and the shop acknowledges that. hub-1 continues, and the shop restarts with its disk
of version 2 while hub-2 is down.
Expected: the shop applies no version below 3.
Failure: hub-1 is every hub of version 2, so its answer confirms that version.
CONTROL=1 leaves hub-2 running.
"""

from harness.case import IS_CONTROL
from harness.replaced_hub import (
    replace_first_hub,
    report_version,
    restart_with_old_disk,
    start_with_first_hub,
)
from harness.single_host import run_setup

start_with_first_hub(["hub-1"])
replace_first_hub()
run_setup("policy status --wait 40s")
report_version(restart_with_old_disk(has_second_hub=IS_CONTROL))
