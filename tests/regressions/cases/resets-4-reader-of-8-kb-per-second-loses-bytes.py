"""A reset follows the bytes before it at a receiver that writes, and reads 8 kB/s (TCP-10).

Trigger: that of resets-3, at this rate. The receiver's window stays closed for over 10 s.
"""

import os
import runpy
from pathlib import Path

os.environ["READ_LENGTH"] = "800"
runpy.run_path(str(next(Path(__file__).parent.glob("resets-3-*.py"))))
