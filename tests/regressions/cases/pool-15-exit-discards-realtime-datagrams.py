"""Each real-time datagram is delivered or refused, also while a drained connector exits.

Trigger: that of pool-7, with voice instead of SIP.
Failure: those that reach the connector's socket after its last read vanish.
"""

import os
import runpy
from pathlib import Path

os.environ["PORT"] = "16000"
os.environ["DRAIN_COUNT"] = "10"
runpy.run_path(str(next(Path(__file__).parent.glob("pool-7-*.py"))))
