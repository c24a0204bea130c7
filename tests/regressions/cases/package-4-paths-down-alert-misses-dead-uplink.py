"""NestgatePathsDown fires when over 5% of the shops' uplinks of one kind are down.

Trigger: the only shop's fiber is cut, and the hubs are then restarted one at a time. CONTROL=1
restarts no hub.
Expected: the alert stays active, because the fiber is still down.
Failure: the alert ends.
"""

import json
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import connect_nodes, run_shell, start_process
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


build_single_shop(
    "--hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 --uplink fiber=wan0 --uplink"
    " lte=wan1"
)
connect_nodes("shop", "wan1", "198.51.101.2", "net", "shop1", "198.51.101.254", metric=2)
gateways = start_single_shop()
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
run_shell("net", "ip link set shop0 down")
assert wait_until(is_alert_active, 60) is not None, (
    "set-up failed: the alert did not notice the cut"
)

if not IS_CONTROL:
    for name in "hub-1", "hub-2":
        gateways[name].terminate()
        gateways[name].wait()
        start_process("hub", BINARY, "hub", "--config", f"d/{name}/config.toml")
        time.sleep(8)
time.sleep(15)
assert is_echoed("lan", PAYMENT_ENDPOINT, timeout=5), "set-up failed: LTE carries no payment"
for expression in "nestgate_shop_uplink_up", 'nestgate_paths{peer_role="shop"}':
    print(
        *((sample["metric"], sample["value"][1]) for sample in query_prometheus(expression)),
        sep="\n",
    )
is_active = is_alert_active()
report_verdict(
    is_active,
    "100% of the fiber uplinks are down, and NestgatePathsDown is"
    f" {'active' if is_active else 'inactive'}",
)
