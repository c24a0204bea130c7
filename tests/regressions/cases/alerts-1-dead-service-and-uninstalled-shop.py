"""A dead connector raises one alert that names its service, and an uninstalled device raises none.

Trigger: the only connector of the camera service is killed. One of three enrolled shops has never
been started. Prometheus scrapes the hubs. Later the first shop is revoked. CONTROL=1 kills nothing.
Expected: only NestgateServiceDown is active, for the cameras. The running shops are `degraded`,
with the service as the cause. The revoked shop's history stays readable.
Failure: NestgateShopFailing is active for each running shop, although payments work, and
NestgateShopOffline for the third. `history` knows no revoked shop.
"""

import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology,
    kill_gateway,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
)
from harness.monitoring import DIRECTORY, fetch_page, query_prometheus, start_prometheus

CAMERA_SERVICE = (
    '\n[[service]]\nname = "cameras"\nconnectors = ["connector-2"]\nprefixes = ["10.9.0.0/16"]\n'
)

build_topology(shop_count=3, hub_count=2, has_etcd=False, has_lte=False, has_delay=False)
route_to_connectors([1])
policy = DIRECTORY / "policy.toml"
policy.write_text(policy.read_text().replace(', "connector-2"]', "]") + CAMERA_SERVICE)
assert run_operator_command("policy push policy.toml")[0] == 0
SHOP_NUMBERS.remove(3)
launch_cluster()
start_prometheus()
if not IS_CONTROL:
    kill_gateway("connector-2")
is_scraped = wait_until(lambda: len(query_prometheus("nestgate_shop_health")) >= 2, 30)
assert is_scraped is not None, "set-up failed: Prometheus has no shops"
time.sleep(10)
alerts = sorted(
    (it["metric"]["alertname"], it["metric"].get("service") or it["metric"].get("shop"))
    for it in query_prometheus("ALERTS")
)
status = run_operator_command("status --fleet operator.toml")[1]
named_count = sum("degraded" in row and "(cameras)" in row for row in status.splitlines())
assert run_operator_command("shops revoke shop-1")[0] == 0
has_history = [
    "active hub changed" in text
    for text in (run_operator_command("history SHOP-1")[1], fetch_page("shop?name=shop-1"))
]
expected = ([], 0) if IS_CONTROL else ([("NestgateServiceDown", "cameras")], 2)
report_verdict(
    (alerts, named_count) == expected and all(has_history),
    f"alerts: {alerts}; {named_count} degraded shops name the service; the revoked shop's history"
    f" in the command and on the page: {has_history}",
)
