"""A confirmed import or revocation is never undone, also by another operator after a rollback.

Trigger: one operator imports a shop, changes a group and revokes a pending shop that has a token.
The store is rolled back while no gateway runs. A second operator, whose files are as old, imports
another shop. Then the hubs start with their disks.
Expected: the inventory has the changes of both operators, and the withdrawn token is refused.
Failure: the second operator's inventory replaces the first one's, and the token enrolls a device.
CONTROL=1 leaves out the rollback.
"""

import re
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host


def import_shops(rows, operator):
    Path(RUN_DIRECTORY, operator, "new.csv").write_text(f"name,group,prefixes\n{rows}\n")
    run_setup("shops import new.csv", operator)


def has_all_changes():
    listing = run_on_host("shops list", "second")[1]
    patterns = "first-import", "second-import", "moved .*kiosk", "stolen .*revoked"
    return all(re.search(pattern, listing) for pattern in patterns)


add_node("host")
run_setup("init d", ".")
import_shops("stolen,default,10.1.0.0/24\nmoved,default,10.1.1.0/24", "d")
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token stolen").splitlines()[-1])
run_shell(
    "host",
    "mkdir second; cp -a d/operator.toml d/policy.key d/*.signed second; ln -s ../d/store second; "
    # A link keeps the file's identity, as a snapshot of the file system does.
    "ln d/store/state/inventory snapshot",
)
hubs = [start_on_host(name) for name in ("hub-1", "hub-2")]
import_shops("first-import,default,10.1.2.0/24\nmoved,kiosk,10.1.1.0/24", "d")
run_setup("shops revoke stolen")
copies = [Path(RUN_DIRECTORY, "d", it, "inventory.signed") for it in ("", "hub-1/state")]
seconds = wait_until(
    lambda: copies[1].exists() and len({it.read_bytes() for it in copies}) == 1, 20
)
assert seconds is not None, "set-up failed: the hub has no copy"
for hub in hubs:
    hub.kill()
    hub.wait()

if not IS_CONTROL:
    run_shell("host", "mv snapshot d/store/state/inventory")
import_shops("second-import,default,10.1.3.0/24", "second")
for name in "hub-1", "hub-2":
    start_on_host(name)
is_complete = wait_until(has_all_changes, 15) is not None
time.sleep(2)
is_enrolled = run_on_host("enroll thief --token-file token")[0] == 0
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token second-import").splitlines()[-1])
seconds = wait_until(lambda: run_on_host("enroll device --token-file token")[0] == 0, 20)
assert seconds is not None, "set-up failed: no hub enrolls a device"
report_verdict(
    is_complete and not is_enrolled,
    f"the changes of both operators are kept: {is_complete}; the token works: {is_enrolled}",
)
