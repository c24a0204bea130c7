"""New flows use a connector that reaches their service (TCP-8, LOAD-7).

Trigger: the link between a shop's preferred connector and the servers goes down. The pool's other
connector works, and the data centre routes the shops to it.
CONTROL=1 takes down the other connector's link instead.
Expected: new connections work again within 30 s.
Failure: the shop opens each one through the preferred connector, and each fails.
"""

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    find_preferred_connector,
    get_published_metric,
    launch_cluster,
    route_to_connectors,
)
from harness.nodes import run_shell
from harness.sockets import is_echoed

build_topology(shop_count=1, hub_count=2, has_etcd=False, has_lte=False, has_delay=False)
launch_cluster()
preferred = find_preferred_connector(1)
failed = 3 - preferred if IS_CONTROL else preferred
route_to_connectors([3 - failed])
run_shell("rt", f"ip link set dc{failed} down")
wait_s = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT, timeout=5), 30)
report_verdict(
    wait_s is not None,
    f"seconds until a connection worked: {wait_s}; "
    f"the connector without a link publishes the metric {get_published_metric(failed)}",
)
