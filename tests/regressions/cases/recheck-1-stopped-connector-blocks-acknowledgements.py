"""A shop acknowledges a version that it has applied and synced (POL-2, POL-11, docs/policy.md).

Trigger: a site with the only listed hub and one of two connectors fails. A forced push replaces
that hub, and still lists both connectors. The shop gets it from the new hub. Two pushes follow.
Expected: the shop, which is served by the other connector, acknowledges, and a staged push of the
unchanged text is promoted.
Failure: it acknowledges no version while the connector is stopped, so every staged push rolls back.
CONTROL=1 leaves the second connector running.
"""

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import add_node
from harness.replaced_hub import (
    GATEWAYS,
    get_acknowledged_version,
    get_shop_version,
    push_without_hub,
    stop_gateway,
)
from harness.single_host import is_shop_served, run_on_host, run_setup, start_on_host
from harness.sockets import start_echo_server

add_node("host")
run_setup("init d --connectors 2", ".")
start_echo_server("host", ("127.0.0.1", 8080))
push_without_hub("hub-2")
for name in "hub-1", "connector-1", "connector-2", "shop-1":
    GATEWAYS[name] = start_on_host(name)
run_setup("policy status --wait 30s")
stop_gateway("hub-1")
if not IS_CONTROL:
    stop_gateway("connector-2")
push_without_hub("hub-1")
GATEWAYS["hub-2"] = start_on_host("hub-2")
stop_gateway("shop-1")
GATEWAYS["shop-1"] = start_on_host("shop-1")
assert wait_until(lambda: get_shop_version() == 3, 40) is not None, "set-up failed: no version"
assert wait_until(is_shop_served, 20) is not None, "set-up failed: the shop is not served"
run_setup("policy push next.toml")
wait_until(lambda: get_acknowledged_version() == 4, 30)
acknowledged = get_acknowledged_version()
status, output = run_on_host("policy push next.toml --shop shop-1 --watch 8s")
report_verdict(
    acknowledged == 4 and status == 0,
    f"acknowledged {acknowledged} of 4; staged push: {output.splitlines()[-1]!r}",
)
