"""A reset follows the bytes before it, unless the receiver writes and then reads nothing for 2 s.

Trigger: a device writes a record of 100 bytes every 0.1 s, and never reads. The server has sent it
RESPONSE_LENGTH bytes, more than its receive buffer, and then resets the connection, as in a crash.
Expected: the device's write fails within seconds, so that it connects again.
Failure: its writes succeed for up to 15 minutes, and all of those records are discarded.
CONTROL=1 sends only 1,000 bytes, which fit the receive buffer.
"""

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import time_writer_reset

ADDRESS, WATCH_S = (SERVER_ADDRESS, 25000), get_option("WATCH_S", 30)
RESPONSE_LENGTH = 1000 if IS_CONTROL else 200_000

build_single_shop()
start_single_shop()
wait_until_connected()
outcome, seconds = time_writer_reset("lan", "app", ADDRESS, RESPONSE_LENGTH, WATCH_S)
report_verdict(
    outcome in ("ECONNRESET", "EPIPE"),
    f"{outcome} {seconds:.1f} s after the server's reset",
)
