"""A confirmed revocation also covers an enrollment that a rollback of the store hides.

Trigger: a revoked shop gets a new token, and a device enrolls. The store is rolled back while no
gateway runs. A second operator revokes the shop, which succeeds, and imports another shop. Then
the hubs start with their disks.
Expected: the shop is revoked, as the revocation is the later change.
Failure: the command commits nothing, because the old inventory has the shop as revoked. After the
merge it is enrolled.
CONTROL=1 starts with a pending shop instead of a revoked one.
"""

import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host

HUBS = "hub-1", "hub-2"


def import_shops(rows, operator):
    Path(RUN_DIRECTORY, operator, "new.csv").write_text(f"name,prefixes,key\n{rows}\n")
    return run_on_host("shops import new.csv", operator)[0]


def get_shop(name):
    shops = json.loads(run_setup("shops list --json").splitlines()[-1])
    return next(shop for shop in shops if shop["name"] == name)


def create_snapshot():
    """Also gives the operator `second` the present files."""
    run_shell(
        "host",
        "mkdir second; cp -a d/operator.toml d/policy.key d/*.signed second; "
        # A link keeps the identity of a file, as a snapshot of the file system does.
        "ln -s ../d/store second; ln d/store/state/inventory snapshot",
    )


def stop_hubs_and_roll_back(hubs):
    time.sleep(2)
    for hub in hubs:
        hub.kill()
        hub.wait()
    run_shell("host", "mv snapshot d/store/state/inventory")


def start_hubs():
    hubs = [start_on_host(name) for name in HUBS]
    time.sleep(3)
    return hubs


add_node("host")
run_setup("init d", ".")
assert import_shops("stolen,10.1.0.0/24,", "d") == 0
if not IS_CONTROL:
    run_setup("shops revoke stolen")
create_snapshot()
hubs = start_hubs()
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token stolen").splitlines()[-1])
run_setup("enroll device --token-file token")
run_setup("policy push policy.toml")
stop_hubs_and_roll_back(hubs)

run_setup("shops revoke stolen", "second")
assert import_shops("second-import,10.1.3.0/24,", "second") == 0
start_hubs()
state = get_shop("stolen")["state"]
report_verdict(state == "revoked", f"after its confirmed revocation, the shop is {state}")
