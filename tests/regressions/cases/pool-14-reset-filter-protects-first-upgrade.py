"""With the documented reset filter, an upgrade beside two 23df9d0 connectors resets no connection.

Trigger: that of pool-13, with the commands of docs/upgrades.md on each connector.
"""

import os
import runpy
from pathlib import Path

os.environ["HAS_RESET_FILTER"] = "1"
runpy.run_path(str(next(Path(__file__).parent.glob("pool-13-*.py"))))
