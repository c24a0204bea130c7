"""A confirmed revocation is never undone, also if one hub has missed it before a rollback.

Trigger: an operator issues a token. hub-2 stops. The operator revokes that shop, which hub-1
records. The store is rolled back while no gateway runs, and a second operator imports a shop.
hub-1 starts, and the first operator sees the merge. Then hub-2 starts, and the second operator
imports another shop.
Expected: the shop stays revoked, and the withdrawn token is refused.
Failure: hub-2 replaces the proof of hub-1 with its older one, the import signs the token as a new
change, and the token enrolls a device.
CONTROL=1 stops hub-2 after the revocation.
"""

import re
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host


def import_shop(row, operator):
    Path(RUN_DIRECTORY, operator, "new.csv").write_text(f"name,group,prefixes\n{row}\n")
    run_setup("shops import new.csv", operator)


def stop_hub_with_current_copy(name):
    copies = [Path(RUN_DIRECTORY, "d", it, "inventory.signed") for it in ("", f"{name}/state")]
    seconds = wait_until(
        lambda: copies[1].exists() and len({it.read_bytes() for it in copies}) == 1, 20
    )
    assert seconds is not None, f"set-up failed: {name} has no copy"
    hubs[name].kill()
    hubs[name].wait()


def is_revoked(operator):
    return bool(re.search("stolen .*revoked", run_setup("shops list", operator)))


add_node("host")
run_setup("init d", ".")
import_shop("stolen,default,10.1.0.0/24", "d")
run_shell(
    "host",
    "mkdir second; cp -a d/operator.toml d/policy.key d/*.signed second; ln -s ../d/store second; "
    # A link keeps the file's identity, as a snapshot of the file system does.
    "ln d/store/state/inventory snapshot",
)
hubs = {name: start_on_host(name) for name in ("hub-1", "hub-2")}
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token stolen").splitlines()[-1])
if not IS_CONTROL:
    stop_hub_with_current_copy("hub-2")
run_setup("shops revoke stolen")
stop_hub_with_current_copy("hub-1")
if IS_CONTROL:
    stop_hub_with_current_copy("hub-2")

run_shell("host", "mv snapshot d/store/state/inventory")
import_shop("second-import,default,10.1.3.0/24", "second")
start_on_host("hub-1")
time.sleep(3)
assert is_revoked("d"), "set-up failed: the branches are not merged"
start_on_host("hub-2")
time.sleep(3)
import_shop("third-import,default,10.1.4.0/24", "second")
time.sleep(3)
revocations = [is_revoked(operator) for operator in ("d", "second")]
is_enrolled = run_on_host("enroll thief --token-file token")[0] == 0
report_verdict(
    all(revocations) and not is_enrolled,
    f"the operators see the shop as revoked: {revocations}; the token works: {is_enrolled}",
)
