"""A shop's key works until its new token is used, also if no operator has signed that key.

Trigger: a pending shop enrolls, and no change of the inventory follows. The store is rolled back
while no gateway runs. A second operator, whose files are as old, sees the shop as pending and runs
`shops token --all-pending`. Then the hubs start with their disks.
Expected: within 8 s the shop is enrolled with its key, as nobody has used the second token.
Failure: the shop is pending, because the merge drops the first token with its claim.
CONTROL=1 lets the second operator import a shop instead.
"""

import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, measure_delay, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host

HUBS = "hub-1", "hub-2"


def import_shop(row, operator):
    Path(RUN_DIRECTORY, operator, "new.csv").write_text(f"name,group,prefixes\n{row}\n")
    run_setup("shops import new.csv", operator)


def get_identity(operator):
    shops = json.loads(run_setup("shops list --json", operator).splitlines()[-1])
    return next((shop["state"], shop["key"]) for shop in shops if shop["name"] == "oslo")


add_node("host")
run_setup("init d", ".")
import_shop("oslo,default,10.1.0.0/24", "d")
run_shell(
    "host",
    "mkdir second; cp -a d/operator.toml d/policy.key d/*.signed second; ln -s ../d/store second; "
    # A link keeps the file's identity, as a snapshot of the file system does.
    "ln d/store/state/inventory snapshot",
)
hubs = [start_on_host(name) for name in HUBS]
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token oslo").splitlines()[-1])
seconds = wait_until(lambda: run_on_host("enroll device --token-file token")[0] == 0, 20)
assert seconds is not None, "set-up failed: no hub enrolls a device"
expected = get_identity("d")
assert expected[0] == "enrolled", "set-up failed: no enrollment"
time.sleep(2)
for hub in hubs:
    hub.kill()
    hub.wait()

run_shell("host", "mv snapshot d/store/state/inventory")
if IS_CONTROL:
    import_shop("second-import,default,10.1.3.0/24", "second")
else:
    run_setup("shops token --all-pending", "second")
for name in HUBS:
    start_on_host(name)
time.sleep(4)
delay_s = 4 + measure_delay(lambda: get_identity("d") == get_identity("second") == expected, 20)
identities = [get_identity(operator) for operator in ("d", "second")]
report_verdict(
    identities == [expected] * 2 and delay_s <= 8,
    f"expected {expected}; after {delay_s} s, the operators see {identities}",
)
