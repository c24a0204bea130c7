"""A replaced token stays invalid after a merge in which another change of its shop conflicts.

Trigger: one operator gives a pending shop another prefix, and later replaces its token. The store
is rolled back while no gateway runs. A second operator imports a new shop with the same prefix.
Then the hubs start with their disks.
Expected: only the change of the prefix is lost, and the replaced token is refused.
Failure: the merge discards the new token too, and the replaced one enrolls a device.
CONTROL=1 gives the new shop another prefix.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host


def import_shops(rows, operator):
    Path(RUN_DIRECTORY, operator, "new.csv").write_text(f"name,group,prefixes\n{rows}\n")
    run_setup("shops import new.csv", operator)


add_node("host")
run_setup("init d", ".")
import_shops("stolen,default,10.1.0.0/24", "d")
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token stolen").splitlines()[-1])
run_shell(
    "host",
    "mkdir second; cp -a d/operator.toml d/policy.key d/*.signed second; ln -s ../d/store second; "
    # A link keeps the file's identity, as a snapshot of the file system does.
    "ln d/store/state/inventory snapshot",
)
hubs = [start_on_host(name) for name in ("hub-1", "hub-2")]
import_shops("stolen,default,10.1.2.0/24", "d")
run_setup("shops token stolen")
copies = [Path(RUN_DIRECTORY, "d", it, "inventory.signed") for it in ("", "hub-1/state")]
seconds = wait_until(
    lambda: copies[1].exists() and len({it.read_bytes() for it in copies}) == 1, 20
)
assert seconds is not None, "set-up failed: the hub has no copy"
for hub in hubs:
    hub.kill()
    hub.wait()

run_shell("host", "mv snapshot d/store/state/inventory")
import_shops(f"second-import,default,10.1.{3 if IS_CONTROL else 2}.0/24", "second")
for name in "hub-1", "hub-2":
    start_on_host(name)
time.sleep(4)
is_enrolled = run_on_host("enroll thief --token-file token")[0] == 0
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token second-import").splitlines()[-1])
seconds = wait_until(lambda: run_on_host("enroll device --token-file token")[0] == 0, 20)
assert seconds is not None, "set-up failed: no hub enrolls a device"
report_verdict(not is_enrolled, f"the replaced token enrolls a device: {is_enrolled}")
