"""A confirmed import is merged after a rollback, if few changes have followed it (docs/trust.md).

Trigger: one import moves every second of 4,200 shops to another group. The store is rolled back
while no gateway runs, and a second operator, whose files are as old, revokes another shop. Then a
hub starts with its disk, and the first operator pushes.
Expected: 2,100 shops are in the new group.
Failure: none is, and nothing is logged. The import's own log of changes is empty.
CONTROL=1 moves the first 2,100 shops instead.
"""

import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_setup, start_on_host

SHOP_COUNT = 4200


def import_shops(indexes, group):
    rows = (f"store-{it},{group},10.{it // 256}.{it % 256}.0/24\n" for it in indexes)
    Path(RUN_DIRECTORY, "d/new.csv").write_text("name,group,prefixes\n" + "".join(rows))
    run_setup("shops import new.csv")


def count_moved_shops(operator):
    shops = json.loads(run_setup("shops list --json", operator).splitlines()[-1])
    return sum(shop["group"] == "kiosk" for shop in shops)


add_node("host")
run_setup("init d", ".")
import_shops(range(SHOP_COUNT), "default")
run_shell(
    "host",
    "mkdir second; cp -a d/operator.toml d/policy.key d/*.signed second; ln -s ../d/store second; "
    # Links keep the files' identities, as a snapshot of the file system does.
    "cp -al d/store snapshot",
)
import_shops(range(SHOP_COUNT // 2) if IS_CONTROL else range(0, SHOP_COUNT, 2), "kiosk")
assert count_moved_shops("d") == SHOP_COUNT // 2, "set-up failed: no import"
hub = start_on_host("hub-1")
seconds = wait_until(Path(RUN_DIRECTORY, "d/hub-1/state/inventory.signed").exists, 20)
assert seconds is not None, "set-up failed: the hub has no copy"
hub.kill()
hub.wait()

run_shell("host", "rm -r d/store; mv snapshot d/store")
run_setup("shops revoke shop-1", "second")
start_on_host("hub-1")
time.sleep(4)
run_setup("policy push policy.toml")
counts = [count_moved_shops(operator) for operator in ("d", "second")]
report_verdict(
    counts == [SHOP_COUNT // 2] * 2, f"of {SHOP_COUNT // 2} moved shops, the operators see {counts}"
)
