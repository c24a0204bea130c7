"""A revocation that a rollback has lost is merged for all clients once one with a copy reads the
store (SHOP-8, docs/trust.md).

Trigger: the operator revokes shop-1. The store is rolled back while no gateway runs. A second
operator imports two shops, and a third lists the shops in between. hub-1 returns with its disk, and
the third operator lists the shops again. Then the second pushes, and hub-2 and the connector start.
Expected: shop-1 is revoked for the second operator, and is not served.
Failure: the third operator's previous copy, which lacks the revocation, has replaced hub-1's proof.
CONTROL=1 omits the list between the imports.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import is_shop_served, run_setup, start_on_host
from harness.sockets import start_echo_server


def import_shop(index):
    text = f"name,prefixes\nstore-{index},10.1.{index}.0/24\n"
    Path(RUN_DIRECTORY, "second/new.csv").write_text(text)
    run_setup("shops import new.csv", "second")


add_node("host")
run_setup("init d", ".")
start_echo_server("host", ("127.0.0.1", 8080))
for name in "second", "third":
    run_shell("host", f"mkdir {name}; cp -a d/*.* {name}; ln -s ../d/store {name}")
# Links keep the files' identities, as a snapshot of the file system does.
run_shell("host", "cp -al d/store snapshot")
run_setup("shops revoke shop-1")
hub = start_on_host("hub-1")
seconds = wait_until(Path(RUN_DIRECTORY, "d/hub-1/state/inventory.signed").exists, 20)
assert seconds is not None, "set-up failed: the hub has no copy"
hub.kill()
hub.wait()

run_shell("host", "rm -r d/store; mv snapshot d/store")
import_shop(1)
if not IS_CONTROL:
    run_setup("shops list", "third")
import_shop(2)
start_on_host("hub-1")
time.sleep(4)
run_setup("shops list", "third")
time.sleep(3)
run_setup("policy push policy.toml", "second")
for name in "hub-2", "connector-1", "shop-1":
    start_on_host(name)
is_served = wait_until(is_shop_served, 12) is not None
is_revoked = "revoked" in run_setup("shops list", "second")
report_verdict(
    is_revoked and not is_served,
    f"the revoked shop is served: {is_served}; the second operator sees it revoked: {is_revoked}",
)
