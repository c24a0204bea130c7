"""Prometheus and the web pages, for a cluster with two hubs."""

import base64
import json
from pathlib import Path

from harness.case import BINARY, RUN_DIRECTORY, wait_until
from harness.nodes import run_shell, start_process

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


def fetch_page(path):
    """Starts `nestgate web`, and returns one page."""
    start_process("net", BINARY, "web", "--config", f"{DIRECTORY}/operator.toml")
    login = base64.b64encode(b"a:" + (DIRECTORY / "metrics.token").read_bytes().strip()).decode()
    command = f"curl -s -H 'Authorization: Basic {login}' '127.0.0.1:9470/{path}' || true"
    wait_until(lambda: run_shell("net", command), 10)
    return run_shell("net", command)
