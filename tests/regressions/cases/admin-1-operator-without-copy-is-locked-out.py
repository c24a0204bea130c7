"""After a restore, the commands start from the newest `inventory.signed` of the operator and the
running gateways.

Trigger: the store's backup is older than a `policy rotate-key`. The operator's machine is lost
together with the store, and is rebuilt from the current `operator.toml` and `policy.key`. All
gateways run throughout. FAULT=damage truncates the store's inventory instead, with no rotation.
Expected: the documented push succeeds, keeps the shops, and the gateways acknowledge it.
Failure: each `shops` command and each push fails with "the store's inventory is invalid", although
the gateways have written a valid copy to the store. The store stays out of service.
CONTROL=1 also restores the operator's `inventory.signed`.
"""

import os
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host

IS_DAMAGED = get_option("FAULT", "restore") == "damage"

add_node("host")
run_setup("init d", ".")
for gateway in "hub-1", "hub-2", "connector-1", "shop-1":
    start_on_host(gateway)
run_shell("host", "cp -a d/store backup")
if not IS_DAMAGED:
    run_setup("policy rotate-key")
run_setup("policy status --wait 20s")
time.sleep(1)

files = "d/operator.toml d/policy.key d/policy.toml d/metrics.token"
files += " d/inventory.signed" * IS_CONTROL
run_shell("host", f"mkdir rebuilt; cp -a {files} rebuilt; ln -s ../d/store rebuilt/store")
if IS_DAMAGED:
    os.truncate(Path(RUN_DIRECTORY, "d/store/state/inventory"), 0)
else:
    run_shell("host", "mv d/store lost-store; cp -a backup d/store")
time.sleep(5)

push_status, output = run_on_host("policy push policy.toml --after-restore 2", "rebuilt")
is_acknowledged = push_status == 0 and run_on_host("policy status --wait 20s", "rebuilt")[0] == 0
has_shop = "enrolled" in run_on_host("shops list", "rebuilt")[1]
report_verdict(
    is_acknowledged and has_shop,
    f"push status {push_status}: {output.splitlines()[-1]}; shop-1 is listed: {has_shop}",
)
