"""`nestgate web` serves its pages; an invalid parameter gets an error response.

Trigger: the age "18446744073709551615s 1000000000ns" in the "From" field of a shop's page.
Expected: an HTTP response, and the server continues.
Failure: a panic, "overflow in Duration::new", and the process ends with SIGABRT.
CONTROL=1 sends the age "2h".
"""

import contextlib
import http.client
import time
import urllib.parse
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import enter_namespace, start_process
from harness.single_shop import build_single_shop, start_single_shop, wait_until_connected

AGE = "2h" if IS_CONTROL else "18446744073709551615s 1000000000ns"


def fetch_status(path):
    """Returns the HTTP status code, or None if there is no response."""
    token = Path(f"{RUN_DIRECTORY}/d/metrics.token").read_text().strip()
    with contextlib.suppress(OSError, http.client.HTTPException), enter_namespace("hub"):
        connection = http.client.HTTPConnection("127.0.0.1", 9470, timeout=10)
        connection.request("GET", path, headers={"Authorization": f"Bearer {token}"})
        return connection.getresponse().status


build_single_shop()
start_single_shop()
wait_until_connected()
web = start_process("hub", BINARY, "web", "--config", "d/operator.toml")
assert wait_until(lambda: fetch_status("/") == 200, 15) is not None, (
    "set-up failed: no overview page"
)
status = fetch_status("/shop?" + urllib.parse.urlencode({"name": "shop-1", "since": AGE}))
time.sleep(2)
report_verdict(
    status is not None and fetch_status("/") == 200,
    f"HTTP status {status}, exit status of the server {web.poll()}",
)
