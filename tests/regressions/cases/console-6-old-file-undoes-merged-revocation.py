"""A shop that a merge has revoked stays revoked if an old file is imported.

Trigger: one operator imports a key for a pending shop. The store is rolled back while no gateway
runs, and a second operator revokes the shop. The hubs start, and the merged inventory has the
shop as revoked. The first operator imports the same file again.
Expected: the shop stays revoked.
Failure: the merge has not added the key to the revoked ones, so the import enrolls it again.
CONTROL=1 revokes the shop after the merge.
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
run_setup("init elsewhere", ".")
key = Path(RUN_DIRECTORY, "elsewhere/shops.csv").read_text().split(",")[-1].strip()
row = f"stolen,10.1.0.0/24,{key}"
assert import_shops("stolen,10.1.0.0/24,", "d") == 0
create_snapshot()
hubs = start_hubs()
assert import_shops(row, "d") == 0
stop_hubs_and_roll_back(hubs)

if IS_CONTROL:
    assert import_shops("second-import,10.1.3.0/24,", "second") == 0
    start_hubs()
run_setup("shops revoke stolen", "second")
if not IS_CONTROL:
    start_hubs()
assert get_shop("stolen")["state"] == "revoked", "set-up failed: the revocation is lost"
import_shops(row, "d")
state = get_shop("stolen")["state"]
report_verdict(state == "revoked", f"after the import of the old file, the shop is {state}")
