"""A shop never acts on an older version after it has acknowledged a newer one.

Trigger: as in trust-2, but the connector loses the store together with hub-1.
Expected: the shop has not acknowledged version 3, or applies no version below it.
Failure: it acknowledges version 3. Every hub and connector of version 2 has that version, which
confirms it to an old disk.
CONTROL=1 leaves hub-2 running.
"""

from harness.case import IS_CONTROL
from harness.replaced_hub import (
    apply_version_without_first_hub,
    check_old_disk,
    start_with_first_hub,
)

start_with_first_hub(["hub-1", "connector-1"])
apply_version_without_first_hub()
check_old_disk(has_second_hub=IS_CONTROL)
