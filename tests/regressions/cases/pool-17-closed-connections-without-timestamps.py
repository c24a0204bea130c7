"""One device cannot take all ports toward a server that has no TCP timestamps (LOAD-5).

Trigger: that of sockets-10. No connection can replace those in TIME_WAIT, so the shares must act.
"""

import os
import runpy
from pathlib import Path

os.environ["HAS_TIMESTAMPS"] = "0"
runpy.run_path(str(next(Path(__file__).parent.glob("sockets-10-*.py"))))
