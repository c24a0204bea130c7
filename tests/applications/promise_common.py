"""What the applications of the promise check share: ports, payloads and the event log.

Each prints one JSON object per event. Times are on the wall clock, which all namespaces share.
"""

import hashlib
import json
import os
import sys
import threading
import time
from contextlib import suppress
from enum import IntEnum
from pathlib import Path


class Port(IntEnum):
    """Each application's port, which selects its class in the lab's policy."""

    PAYMENTS = 10000
    SINGLE_PAYMENT = 10001
    PAYMENTS_TO_SHOP = 10002
    CALL = 15000
    SINGLE_DATAGRAM = 15001
    UPLOAD = 25000
    DOWNLOAD = 25001
    SLOWLY_READ_UPLOAD = 25002
    SLOWLY_READ_DOWNLOAD = 25003
    ABORTED_UPLOAD = 25004


# The lab's node that runs the data centre's applications.
SERVER = "server"
# Each policy version permits one of these, so a connection shows which version was in force.
PROBE_PORTS = range(30000, 30016)
# Clients start and finish when these files appear in the working directory.
START_PATH, STOP_PATH = Path("start"), Path("stop")

output_lock = threading.Lock()


def log_event(event: str, **fields: object) -> None:
    line = json.dumps({"event": event, "time": time.time(), **fields})
    with output_lock:
        sys.stdout.write(line + "\n")
        sys.stdout.flush()


def generate_bytes(seed: str, length: int) -> bytes:
    return hashlib.shake_128(seed.encode()).digest(length)


def raise_priority() -> None:
    """Keeps other programs on a busy machine from delaying this one."""
    with suppress(PermissionError):
        os.nice(-15)
