"""A confirmed enrollment is never undone, also by another operator after a rollback.

Trigger: a shop's device enrolls, and the store has a snapshot from before the next inventory
change. One operator replaces the device, and the new one enrolls. The store is rolled back while no
gateway runs. A second operator imports an unrelated shop. Then the hubs start with their disks.
Expected: the shop is enrolled with the key of the new device.
Failure: the shop is revoked. The import signs the old device's enrollment, and the merge takes that
for the later change of the shop's key.
CONTROL=1 leaves out the rollback.
"""

import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host

HUBS = "hub-1", "hub-2"


def import_shop(row, operator):
    Path(RUN_DIRECTORY, operator, "new.csv").write_text(f"name,group,prefixes\n{row}\n")
    run_setup("shops import new.csv", operator)


def enroll_device(directory):
    Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token oslo").splitlines()[-1])
    seconds = wait_until(lambda: run_on_host(f"enroll {directory} --token-file token")[0] == 0, 20)
    assert seconds is not None, "set-up failed: no hub enrolls a device"


def get_identity(operator):
    shops = json.loads(run_setup("shops list --json", operator).splitlines()[-1])
    return next((shop["state"], shop["key"]) for shop in shops if shop["name"] == "oslo")


add_node("host")
run_setup("init d", ".")
import_shop("oslo,default,10.1.0.0/24", "d")
hubs = [start_on_host(name) for name in HUBS]
enroll_device("old-device")
run_shell(
    "host",
    "mkdir second; cp -a d/operator.toml d/policy.key d/*.signed second; ln -s ../d/store second; "
    # A link keeps the file's identity, as a snapshot of the file system does.
    "ln d/store/state/inventory snapshot",
)
enroll_device("new-device")
import_shop("first-import,default,10.1.2.0/24", "d")
expected = get_identity("d")
assert expected[0] == "enrolled", "set-up failed: no enrollment"
copies = [Path(RUN_DIRECTORY, "d", it, "inventory.signed") for it in ("", "hub-1/state")]
seconds = wait_until(lambda: len({it.read_bytes() for it in copies}) == 1, 20)
assert seconds is not None, "set-up failed: the hub has no copy"
for hub in hubs:
    hub.kill()
    hub.wait()

if not IS_CONTROL:
    run_shell("host", "mv snapshot d/store/state/inventory")
import_shop("second-import,default,10.1.3.0/24", "second")
for name in HUBS:
    start_on_host(name)
time.sleep(4)
wait_until(lambda: get_identity("d") == get_identity("second") == expected, 4)
identities = [get_identity(operator) for operator in ("d", "second")]
report_verdict(identities == [expected] * 2, f"expected {expected}; the operators see {identities}")
