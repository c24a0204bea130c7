"""A carrier's outage is one alert, and status and pages name the carrier, also without the store.

Trigger: three of four shops lose their only uplink. Its carrier's name has markup and quotes, in
two spellings. One of them runs 0.2.1. The store then disappears. CONTROL=1 cuts no uplink.
Expected: only NestgateCarrierDown is active, and each view counts three uplinks of it as down.
"""

import html
import json
import os

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    build_topology,
    drop_packets,
    launch_gateway,
    list_gateways,
    run_operator_command,
)
from harness.monitoring import DIRECTORY, fetch_page, query_prometheus, start_prometheus

CARRIER = '<b>Süd\\ "1"'
HUBS = "--remote 172.20.1.1:9464 172.20.2.1:9464 --token-file metrics.token"


def count_down_uplinks(source):
    summaries = json.loads(run_operator_command(f"status {source} --by carrier --json")[1])
    return {it["value"]: it["down_count"] for it in summaries}


def list_alerts():
    alerts = query_prometheus("ALERTS")
    return [(it["metric"]["alertname"], it["metric"].get("carrier")) for it in alerts]


build_topology(shop_count=4, hub_count=2, has_etcd=False, has_lte=False, has_delay=False)
for name in list_gateways():
    options = {"binary": os.environ["LATEST_RELEASE_BINARY"]} if name == "shop-2" else {}
    launch_gateway(name, **options)
rows = [
    f"shop-{index + 1}\t10.128.{index}.0/24\t{carrier}\tNord\n"
    for index, carrier in enumerate([CARRIER, CARRIER, CARRIER.upper(), "Other"])
]
(DIRECTORY / "new.csv").write_text("name\tsubnet\tFibre ISP\tRégion\n" + "".join(rows))
assert run_operator_command("shops import new.csv")[0] == 0
start_prometheus()
query = 'max by (shop) (nestgate_shop_uplink_up{carrier!=""}) == 1'
assert wait_until(lambda: len(query_prometheus(query)) == 4, 40), "set-up failed: no carriers"
label_count = len(query_prometheus('group by (shop) ({label_r__e9_gion="Nord"})'))
if not IS_CONTROL:
    drop_packets("ip saddr 172.22.0.0/22")
expected_alerts = [] if IS_CONTROL else [("NestgateCarrierDown", CARRIER)]
expected = {CARRIER: 0 if IS_CONTROL else 3, "Other": 0}
wait_until(lambda: count_down_uplinks("--fleet operator.toml") == expected, 30)
query = "min by (shop) (nestgate_shop_health) == 3"
wait_until(lambda: len(query_prometheus(query)) == expected[CARRIER], 30)
wait_until(lambda: list_alerts() == expected_alerts, 10)
alerts, page = list_alerts(), fetch_page("")
is_named = CARRIER in html.unescape(page) and CARRIER not in page
counts = [count_down_uplinks("--fleet operator.toml")]
(DIRECTORY / "store").rename(DIRECTORY / "absent")
counts.append(count_down_uplinks(HUBS))
report_verdict(
    (alerts, counts, label_count) == (expected_alerts, [expected] * 2, 4) and is_named,
    f"alerts: {alerts}; down uplinks: {counts}; labelled shops: {label_count}; page: {is_named}",
)
