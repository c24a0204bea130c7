"""A staged push rolls back a candidate that denies the traffic of a canary that is online.

Trigger: the status port of one hub does not answer until the candidate is staged. One of the
two canaries is active on that hub. The candidate denies its traffic; the other canary is idle.
Expected: the command rolls back, or pushes nothing.
Failure: the canary is missing from the one baseline sample, and is never watched. "promoted",
status 0.
CONTROL=1 leaves the status port reachable.
"""

import json
import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, enter_namespace, run_shell
from harness.single_host import is_shop_served, run_setup, start_on_host
from harness.sockets import start_echo_server


def run_nestgate(arguments, directory="d"):
    """Runs a command in `directory`, and returns its exit status and output."""
    with enter_namespace("host"):
        result = subprocess.run(
            [BINARY, *arguments.split()],
            cwd=f"{RUN_DIRECTORY}/{directory}",
            timeout=90,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
    output = result.stdout.strip()
    print(f"$ nestgate {arguments}: status {result.returncode}: {output[:400]!r}")
    return result.returncode, output


def get_active_hubs():
    """Returns the active hub of each shop that has one."""
    output = run_shell("host", f"'{BINARY}' status --fleet d/operator.toml --group default --json")
    return {shop["name"]: shop["hub"] for shop in json.loads(output) if shop["hub"]}


SHOP_COUNT = 14
STATUS_PORTS = {"hub-1": 9464, "hub-2": 9564}

add_node("host")
run_setup(f"init d --shops {SHOP_COUNT}", ".")
shop_names = [f"shop-{number}" for number in range(1, SHOP_COUNT + 1)]
for gateway in "hub-1", "hub-2", "connector-1", *shop_names:
    start_on_host(gateway)
start_echo_server("host", ("127.0.0.1", 8080))
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"
run_setup("policy status --wait 20s")
time.sleep(3)
# Shops that start before their hub has a connector move to it within a minute.
wait_until(lambda: len(set(get_active_hubs().values())) > 1, 60)
hubs = get_active_hubs()
idle_canary = next((name for name, hub in hubs.items() if hub != hubs["shop-1"]), None)
assert idle_canary, "set-up failed: all shops are on one hub"

with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
    file.write('\n[[access]]\naction = "deny"\nports = [8080]\n')
run_shell(
    "host",
    "nft add table ip fault; nft 'add chain ip fault input {type filter hook input priority 0;}'",
)
if not IS_CONTROL:
    run_shell("host", f"nft add rule ip fault input tcp dport {STATUS_PORTS[hubs['shop-1']]} drop")
arguments = f"policy push policy.toml --shop shop-1 --shop {idle_canary} --watch 10s"
with enter_namespace("host"):
    command = subprocess.Popen(
        [BINARY, *arguments.split()],
        cwd=f"{RUN_DIRECTORY}/d",
        text=True,
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
    )
output = command.stdout.readline()
run_shell("host", "nft delete table ip fault")
failure_count = 0
while command.poll() is None:
    failure_count += not is_shop_served()
    time.sleep(0.2)
output += command.stdout.read()
print(output)
report_verdict(
    command.returncode != 0,
    f"status {command.returncode} after {failure_count} denied "
    f"connections: {output.splitlines()[-1]!r}",
)
