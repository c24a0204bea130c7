"""NestgatePathsDown fires only when over 5% of the shops' uplinks of one kind are down.

Trigger: the shop's active hub is cut off from the shops, and Prometheus still reaches it. The
shop moves to the other hub. CONTROL=1 cuts nothing.
Expected: the alert is inactive 30 s later, because the only fiber uplink works.
Failure: the first hub keeps the shop's tunnel as active with a silent path, so 50% of the fiber
uplinks count as down.
"""

import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell, start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

ALERTS_PATH = Path(__file__).parents[3] / "packaging/monitoring/alerts.yml"
PROMETHEUS_CONFIG = f"""
global: {{ scrape_interval: 2s, evaluation_interval: 1s }}
rule_files: ["{ALERTS_PATH}"]
scrape_configs:
  - job_name: nestgate
    scheme: https
    tls_config: {{ ca_file: d/metrics.pem, server_name: nestgate }}
    authorization: {{ credentials_file: d/metrics.token }}
    static_configs: [{{ targets: ["192.0.2.1:9464", "192.0.2.1:9564"] }}]
"""


def query_prometheus(expression):
    answer = run_shell(
        "hub",
        f"curl --silent --get 127.0.0.1:9090/api/v1/query --data-urlencode 'query={expression}' ||"
        " true",
    )
    return json.loads(answer)["data"]["result"] if answer.startswith("{") else []


def is_alert_active():
    return bool(query_prometheus('ALERTS{alertname="NestgatePathsDown",kind="fiber"}'))


build_single_shop()
start_single_shop()
with Path(f"{RUN_DIRECTORY}/prometheus.yml").open("w") as file:
    file.write(PROMETHEUS_CONFIG)
start_process(
    "hub",
    "prometheus",
    "--config.file=prometheus.yml",
    "--storage.tsdb.path=tsdb",
    "--web.listen-address=127.0.0.1:9090",
)
wait_until_connected()
assert wait_until(lambda: query_prometheus("nestgate_shop_health == 0"), 40) is not None, (
    "set-up failed: no healthy shop"
)

if not IS_CONTROL:
    is_first_hub = query_prometheus("nestgate_shop_health == 0")[0]["metric"]["instance"].endswith(
        ":9464"
    )
    run_shell(
        "net",
        "nft 'add table inet cut; add chain inet cut forward { type filter hook forward priority"
        " 0; }; add rule inet cut forward iifname shop0 th dport { 443,"
        f" {7000 if is_first_hub else 7100} }} drop'",
    )
time.sleep(30)
assert is_echoed("lan", PAYMENT_ENDPOINT, timeout=5), (
    "set-up failed: the other hub carries no payment"
)
print(
    *(
        (sample["metric"], sample["value"][1])
        for sample in query_prometheus('nestgate_paths{peer_role="shop"}')
    ),
    sep="\n",
)
is_active = is_alert_active()
report_verdict(
    not is_active,
    f"no uplink is down, and NestgatePathsDown is {'active' if is_active else 'inactive'}",
)
