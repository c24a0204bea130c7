"""A shop never acts on an older version after it has acknowledged a newer one.

Trigger: as in trust-7, but version 3 also replaces the connector's key.
Expected: the shop has not acknowledged version 3, or applies no version below it.
Failure: it acknowledges version 3. Every hub and connector of version 2 has that version, which
confirms it to an old disk.
CONTROL=1 leaves hub-2 running.
"""

import base64
import os
import re
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY
from harness.replaced_hub import (
    apply_version_without_first_hub,
    check_old_disk,
    start_with_first_hub,
)

start_with_first_hub(["hub-1", "connector-1"])
path, key = Path(RUN_DIRECTORY, "d/policy.toml"), base64.b64encode(os.urandom(64)).decode()
path.write_text(re.sub(r'(?<=name = "connector-1"\nkey = ")[^"]*', key, path.read_text()))
apply_version_without_first_hub()
check_old_disk(has_second_hub=IS_CONTROL)
