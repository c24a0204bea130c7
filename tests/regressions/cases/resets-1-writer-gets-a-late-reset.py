"""A device that writes to a reset connection, and reads nothing for 2 s, gets the reset.

Trigger: a server sends a device 200 kB, more than its receive buffer, and resets the connection.
The device writes 100 bytes every 0.1 s, and never reads.
Expected: its write fails within 4 s.
Failure: it fails after 20 s. The gateway cannot tell this device from one that reads slowly, to
which it owes the remaining bytes.
CONTROL=1 sends only 1,000 bytes, which fit the receive buffer.
"""

from harness.case import IS_CONTROL, report_verdict
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import time_writer_reset

build_single_shop()
start_single_shop()
wait_until_connected()
length = 1000 if IS_CONTROL else 200_000
outcome, seconds = time_writer_reset("lan", "app", (SERVER_ADDRESS, 25000), length, 30)
report_verdict(
    outcome in ("ECONNRESET", "EPIPE") and seconds < 4,
    f"{outcome} {seconds:.1f} s after the server's reset",
)
