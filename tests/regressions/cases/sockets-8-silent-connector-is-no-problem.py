"""A shop names the problem `connectivity` about 4 s after no connector answers (HOST-3).

Trigger: the only connector is cut off, after it has carried a connection.
Expected: `status` on the shop has that problem within 20 s.
Failure: it has none, and shows the session as connected.
CONTROL=1 cuts the connector off before the shop starts again.
"""

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    get_status,
    kill_gateway,
    launch_cluster,
    launch_gateway,
)
from harness.nodes import set_node_cut
from harness.sockets import is_echoed


def has_problem():
    assert not is_echoed("lan-1", ECHO_ENDPOINT), "set-up failed: traffic still passes"
    return any(it["subject"] == "connectivity" for it in get_status("shop-1").get("problems", []))


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
set_node_cut("connector-1")
if IS_CONTROL:
    kill_gateway("shop-1")
    launch_gateway("shop-1")
wait_s = wait_until(has_problem, 20)
sessions = [it["connected"] for it in get_status("shop-1")["workers"][0]["sessions"]]
report_verdict(wait_s is not None, f"seconds until the problem: {wait_s}; connected: {sessions}")
