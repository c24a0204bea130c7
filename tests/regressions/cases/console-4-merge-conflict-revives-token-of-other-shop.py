"""A replaced token stays invalid after a merge in which another shop's change conflicts.

Trigger: one operator replaces the token of the shop `stolen`, and gives the shop `other` a new
prefix. The store is rolled back while no gateway runs. A second operator gives `stolen` that
prefix. Then the hubs start with their disks.
Expected: only the change of the prefix is lost, and the replaced token is refused.
Failure: the merge also discards the new token, which conflicts with nothing. The replaced one
enrolls a device.
CONTROL=1 gives the two shops different prefixes.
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
assert import_shops("other,10.1.0.0/24,\nstolen,10.1.1.0/24,", "d") == 0
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token stolen").splitlines()[-1])
create_snapshot()
hubs = start_hubs()
run_setup("shops token stolen")
assert import_shops("other,10.1.2.0/24,", "d") == 0
stop_hubs_and_roll_back(hubs)

assert import_shops(f"stolen,10.1.{3 if IS_CONTROL else 2}.0/24,", "second") == 0
start_hubs()
is_enrolled = run_on_host("enroll thief --token-file token")[0] == 0
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token other").splitlines()[-1])
run_setup("enroll device --token-file token")
state = get_shop("stolen")["state"]
report_verdict(not is_enrolled, f"the replaced token enrolls a device: {is_enrolled} ({state})")
