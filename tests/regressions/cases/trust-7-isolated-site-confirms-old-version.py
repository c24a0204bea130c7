"""A shop never acts on an older version after it has acknowledged a newer one.

Trigger: as in trust-2, but the connector loses the store together with hub-1.
Expected: the shop applies no version below 3.
Failure: every hub and connector of version 2 has that version, which confirms it.
CONTROL=1 leaves hub-2 running.
"""

from harness.case import IS_CONTROL
from harness.replaced_hub import (
    replace_first_hub,
    report_version,
    restart_with_old_disk,
    start_with_first_hub,
)

start_with_first_hub(["hub-1", "connector-1"])
replace_first_hub()
report_version(restart_with_old_disk(has_second_hub=IS_CONTROL))
