"""A revocation that is confirmed after a merge is never undone.

Trigger: one operator issues a token for a revoked shop. The store is rolled back while no gateway
runs, and a second operator imports a shop. The hubs start, and both operators see the merged
inventory. The first operator then withdraws the token with `shops revoke`, which succeeds.
Expected: the withdrawn token is refused.
Failure: a change that restores the value of the store's branch is not recorded, so the merge
applies the lost change again. The token enrolls a device.
CONTROL=1 lets the first operator import an unrelated shop first, which signs the merge.
"""

import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host

HUBS = "hub-1", "hub-2"


def import_shops(rows, operator):
    Path(RUN_DIRECTORY, operator, "new.csv").write_text(f"name,group,prefixes\n{rows}\n")
    run_setup("shops import new.csv", operator)


def has_token(operator):
    shops = json.loads(run_setup("shops list --json", operator).splitlines()[-1])
    return any(shop["token_expires_at"] for shop in shops if shop["name"] == "stolen")


add_node("host")
run_setup("init d", ".")
import_shops("stolen,default,10.1.0.0/24", "d")
run_setup("shops revoke stolen")
run_shell(
    "host",
    "mkdir second; cp -a d/operator.toml d/policy.key d/*.signed second; ln -s ../d/store second; "
    # A link keeps the file's identity, as a snapshot of the file system does.
    "ln d/store/state/inventory snapshot",
)
hubs = [start_on_host(name) for name in HUBS]
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token stolen").splitlines()[-1])
copies = [
    Path(RUN_DIRECTORY, "d", it, "inventory.signed") for it in ("", "hub-1/state", "hub-2/state")
]
seconds = wait_until(
    lambda: all(it.exists() for it in copies) and len({it.read_bytes() for it in copies}) == 1, 20
)
assert seconds is not None, "set-up failed: a hub has no copy"
for hub in hubs:
    hub.kill()
    hub.wait()

run_shell("host", "mv snapshot d/store/state/inventory")
import_shops("second-import,default,10.1.3.0/24", "second")
for name in HUBS:
    start_on_host(name)
time.sleep(3)
seconds = wait_until(lambda: has_token("d") and has_token("second"), 10)
assert seconds is not None, "set-up failed: the branches are not merged"
if IS_CONTROL:
    import_shops("third-import,default,10.1.4.0/24", "d")
    time.sleep(2)
run_setup("shops revoke stolen")
time.sleep(3)
is_enrolled = run_on_host("enroll thief --token-file token")[0] == 0
report_verdict(not is_enrolled, f"the withdrawn token enrolls a device: {is_enrolled}")
