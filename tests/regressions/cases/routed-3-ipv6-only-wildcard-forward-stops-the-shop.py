"""With net.ipv6.bindv6only = 1, forwards on [::] and 0.0.0.0 can share a port (UPG-7).

Trigger: that of endpoints-7 with DUAL_STACK=1.
"""

import os
import runpy
from pathlib import Path

os.environ["DUAL_STACK"] = "1"
runpy.run_path(str(next(Path(__file__).parent.glob("endpoints-7-*.py"))))
