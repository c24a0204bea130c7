"""A dead connector raises one alert that names its service, and an uninstalled device raises none.

Trigger: the only connector of the camera service is killed. One of three enrolled shops has never
been started. Prometheus scrapes the hubs. Later the first shop is revoked. CONTROL=1 kills nothing.
Expected: only NestgateServiceDown is active, for the cameras. The running shops are `degraded`,
with the service as the cause. The revoked shop's history stays readable.
Failure: NestgateShopFailing is active for each running shop, although payments work, and
NestgateShopOffline for the third. `history` knows no revoked shop.
"""

import base64
import json
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology,
    kill_gateway,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
)
from harness.nodes import run_shell, start_process

CAMERA_SERVICE = (
    '\n[[service]]\nname = "cameras"\nconnectors = ["connector-2"]\nprefixes = ["10.9.0.0/16"]\n'
)
ALERTS_PATH = Path(__file__).parents[3] / "packaging/monitoring/alerts.yml"
DIRECTORY = Path(RUN_DIRECTORY, "d")


def query_prometheus(expression):
    url = "127.0.0.1:9090/api/v1/query"
    answer = run_shell("net", f"curl -s --get {url} --data-urlencode 'query={expression}' || true")
    return json.loads(answer)["data"]["result"] if answer.startswith("{") else []


def start_prometheus():
    job = {
        "job_name": "nestgate",
        "scheme": "https",
        "tls_config": {"ca_file": "metrics.pem", "server_name": "nestgate"},
        "authorization": {"credentials_file": "metrics.token"},
        "static_configs": [{"targets": ["172.20.1.1:9464", "172.20.2.1:9464"]}],
    }
    intervals = {"scrape_interval": "2s", "evaluation_interval": "1s"}
    config = {"global": intervals, "rule_files": [str(ALERTS_PATH)], "scrape_configs": [job]}
    (DIRECTORY / "prometheus.yml").write_text(json.dumps(config))
    options = f"--config.file={DIRECTORY}/prometheus.yml", f"--storage.tsdb.path={DIRECTORY}/data"
    start_process("net", "prometheus", *options)


def fetch_shop_page():
    start_process("net", BINARY, "web", "--config", f"{DIRECTORY}/operator.toml")
    login = base64.b64encode(b"a:" + (DIRECTORY / "metrics.token").read_bytes().strip()).decode()
    command = f"curl -s -H 'Authorization: Basic {login}' '127.0.0.1:9470/shop?name=shop-1' || true"
    wait_until(lambda: run_shell("net", command), 10)
    return run_shell("net", command)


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
    for text in (run_operator_command("history SHOP-1")[1], fetch_shop_page())
]
expected = ([], 0) if IS_CONTROL else ([("NestgateServiceDown", "cameras")], 2)
report_verdict(
    (alerts, named_count) == expected and all(has_history),
    f"alerts: {alerts}; {named_count} degraded shops name the service; the revoked shop's history"
    f" in the command and on the page: {has_history}",
)
