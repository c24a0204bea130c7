"""A push that is accepted without --force leaves every shop able to fetch it from a hub that it
knows.

Trigger: the hubs go from 4 workers to 1, in the policy and in their configurations, while shops
are switched off. The hubs keep their keys and addresses.
Expected: the shops start, reach a hub and acknowledge the version; or the push is refused.
Failure: a shop dials only the port of the worker that its stored policy selects, which no
longer exists. It never tries the first port, or the entry of its configuration file, so it
stays offline until its state directory is deleted.
CONTROL=1 pushes and restarts the hubs without a change of `workers`.
"""

import json
import re
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host

HUBS = ["hub-1", "hub-2"]
SHOPS = [f"shop-{number}" for number in range(1, 9)]


def push_worker_count(worker_count):
    """Sets `workers` in the hubs' files and in the policy, and returns the status of the push."""
    for path in [f"{RUN_DIRECTORY}/d/{hub}/config.toml" for hub in HUBS] + [
        f"{RUN_DIRECTORY}/d/policy.toml"
    ]:
        with Path(path).open() as file:
            text = file.read()
        with Path(path).open("w") as file:
            file.write(re.sub(r"workers = \d+", f"workers = {worker_count}", text))
    return run_on_host("policy push policy.toml")[0]


def stop_gateway(name):
    processes[name].terminate()
    processes[name].wait()


add_node("host")
# Addresses outside 127.0.0.0/8 turn on the TCP fallback, as in production.
run_shell("host", "ip addr add 192.0.2.1/32 dev lo; ip addr add 192.0.2.2/32 dev lo")
run_setup(f"init d --hub 192.0.2.1:7000 --hub 192.0.2.2:7000 --shops {len(SHOPS)}", ".")
assert push_worker_count(4) == 0
processes = {name: start_on_host(name) for name in [*HUBS, "connector-1", *SHOPS]}
run_setup("policy status --wait 20s")

for shop in SHOPS:
    stop_gateway(shop)
if push_worker_count(4 if IS_CONTROL else 1) != 0:
    report_verdict(True, "the push was refused")
for hub in HUBS:
    stop_gateway(hub)
    start_on_host(hub)
    time.sleep(1)
for shop in SHOPS:
    start_on_host(shop)
lagging_count = json.loads(run_on_host("policy status --wait 60s --json")[1])["lagging"]
report_verdict(
    lagging_count == 0,
    f"{lagging_count} of {len(SHOPS)} shops have not fetched the version after 60 s",
)
