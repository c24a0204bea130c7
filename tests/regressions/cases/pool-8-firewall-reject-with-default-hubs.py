"""A firewall on a pooled connector's host that rejects the hubs resets no live flow.

Trigger: that of pool-3, with hubs that have their default TCP listener. CONTROL=1 drops the
packets instead.
Expected: the connector still runs, so its connection stalls and continues.
Failure: the hubs take the fault for an exit, and the shop resets the connection.
"""

import os
import runpy
from pathlib import Path

os.environ["HAS_TCP_LISTENER"] = "1"
runpy.run_path(str(next(Path(__file__).parent.glob("pool-3-*.py"))))
