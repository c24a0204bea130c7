"""Gateways recover from dropped offload batches while they have CPU time to spare.

Trigger: that of legs-3, with transfers of 50 Mbit/s. CONTROL=1 drops nothing.
Expected: as in legs-3.
Failure: the transfers all but stop, and nothing is logged.
"""

import os
import runpy
from pathlib import Path

os.environ["WRITE_INTERVAL_S"] = "0.01"
runpy.run_path(str(next(Path(__file__).parent.glob("legs-3-*.py"))))
