"""Sites for the deployment of `cluster`: hub N and the connectors N and N + 2 are in `site-N`."""

import contextlib
import re
import subprocess
import time
from pathlib import Path

from harness.case import RUN_DIRECTORY, wait_until
from harness.cluster import CONNECTOR_NUMBERS, get_status, run_operator_command
from harness.nodes import run_shell


def get_site(gateway):
    return 2 - int(gateway.split("-")[1]) % 2


def push_sites(preferred_site):
    """Gives the connectors their sites, and makes all shops prefer one."""
    path = Path(RUN_DIRECTORY, "d/policy.toml")
    policy = re.sub(
        r'name = "(connector-\d)"\n',
        lambda match: f'{match[0]}site = "site-{get_site(match[1])}"\n',
        path.read_text(),
    )
    path.write_text(f'{policy}\n[[site_rule]]\nprefer = ["site-{preferred_site}"]\n')
    exit_status, output = run_operator_command("policy push policy.toml")
    assert exit_status == 0, f"set-up failed: {output}"


def list_best_routes():
    """Maps each shop to the connector with the lowest metric, and of those the lowest number."""
    routes = {}
    for connector in CONNECTOR_NUMBERS:
        table = run_shell(f"connector-{connector}", "ip route show table 28265")
        for index, metric in re.findall(r"10\.128\.(\d+)\.0/24 .*?metric (\d+)", table):
            routes.setdefault(int(index) + 1, []).append((int(metric), connector))
    return {shop: min(candidates)[1] for shop, candidates in routes.items()}


def follow_published_routes():
    """Acts as the BGP router of the servers."""
    next_hops = {}
    with contextlib.suppress(OSError, subprocess.CalledProcessError):
        while True:
            for shop, best in list_best_routes().items() - next_hops.items():
                run_shell("rt", f"ip route replace 10.128.{shop - 1}.0/24 via 10.0.{10 + best}.2")
                next_hops[shop] = best
            time.sleep(0.2)


def find_carrying_connector(shop, exchange_bytes):
    """Returns the number of the connector whose session delivers the bytes of `exchange_bytes`."""

    def read_counters():
        sessions = get_status(f"shop-{shop}")["workers"][0]["sessions"]
        return {session["peer"]: session["delivered_bytes"] for session in sessions}

    def list_carriers():
        return [name for name, count in read_counters().items() if count > before.get(name, 0)]

    before = read_counters()
    exchange_bytes()
    # Bulk counts as delivered only at the session's next report.
    wait_until(list_carriers, 2)
    names = list_carriers()
    return int(names[0].split("-")[1]) if len(names) == 1 else None
