"""A candidate that stops no traffic is promoted (POL-11).

Trigger: a shop's only uplink has an RTT of 400 ms, so its real-time datagrams are refused under
both texts. The candidate corrects that uplink's kind from lte to satellite.
Expected: the push promotes it.
Failure: it rolls back with "the policy denies its traffic".
CONTROL=1 sends no real-time datagrams.
"""

import contextlib
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    launch_cluster_on_slow_links,
    run_operator_command,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_thread

UPLINK = '\n[[uplink]]\nname = "wan0"\nkind = "satellite"\ninterface = "wan0"\nmetered = false\n'


def send_video():
    camera = open_socket("lan-1")
    camera.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, 34 << 2)
    while True:
        with contextlib.suppress(OSError):
            camera.sendto(bytes(100), (SERVER_ADDRESS, 5004))
        time.sleep(0.1)


uplinks = [[("lte", 400, 10, False)]]
build_topology_with_uplinks(uplinks, hub_count=2, connector_count=1, has_etcd=False)
launch_cluster_on_slow_links()
if not IS_CONTROL:
    start_thread(send_video)
time.sleep(3)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(UPLINK)
status, output = run_operator_command(
    "policy push policy.toml --shop shop-1 --watch 35s", timeout_s=60
)
report_verdict(status == 0, f"status {status}, {output.splitlines()[-1]!r}")
