"""A device can enroll at hubs that only its token names while its guard is installed (SHOP-6).

Trigger: the hubs have private addresses. A device's configuration has only DNS names for them, and
its disk has no policy. Its guard runs, as at every boot. It then gets a new token.
Expected: `enroll` succeeds, and the host's other applications still cannot reach those addresses.
Failure: "no hub completed the enrollment", with "No route to host" for each.
CONTROL=1 does not run the guard.
"""

import re
import socket
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, report_verdict, wait_until
from harness.cluster import build_topology, launch_gateway, run_operator_command
from harness.sockets import open_socket

ADDRESS_PATTERN = r'"([\d.]+):(\d+)"'


def enroll_device(directory):
    status, output = run_operator_command("shops token shop-1")
    assert status == 0, f"set-up failed: {output}"
    Path(RUN_DIRECTORY, "d/token").write_text(max(output.split(), key=len))
    options = "--token-file token --uplink fiber=wan0 --lan lan0"
    return run_operator_command(f"enroll {directory} {options}", "shop-1")


def connect_application(endpoint):
    with open_socket("shop-1", socket.SOCK_STREAM, timeout=5) as application:
        try:
            application.connect(endpoint)
        except OSError as error:
            return get_error_name(error)
    return "connected"


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
for gateway in "hub-1", "hub-2", "connector-1":
    launch_gateway(gateway)
seconds = wait_until(lambda: enroll_device("first")[0] == 0, 30)
assert seconds is not None, "set-up failed: no first enrollment"
config = Path(RUN_DIRECTORY, "d/first/config.toml")
host, port = re.search(ADDRESS_PATTERN, config.read_text()).groups()
config.write_text(re.sub(ADDRESS_PATTERN, r'"hub.invalid:\2"', config.read_text()))
if not IS_CONTROL:
    status, output = run_operator_command("guard --config first/config.toml", "shop-1")
    assert status == 0, f"set-up failed: {output}"
status, output = enroll_device("second")
result = connect_application((host, int(port)))
report_verdict(
    status == 0 and (result == "connected") == IS_CONTROL,
    f"status {status}, {output[:200]!r}; another application: {result}",
)
