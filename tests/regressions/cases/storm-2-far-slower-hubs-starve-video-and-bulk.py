"""Hubs far below their load leave some video and bulk stalled after the traffic has ended.

Trigger: the simulation of `storm-1`, with 2% of a core per hub. CONTROL=1 gives them 8%.
Expected: every accepted byte arrives, however late.
Failure: some flows get no byte for 10 s, or the drain does not end in time.
"""

import os
import runpy
from pathlib import Path

os.environ["HUB_CPU_SPEED"] = "0.02"
runpy.run_path(str(next(Path(__file__).parent.glob("storm-1-*.py"))))
