"""A connector that returns to 0.2.1 keeps the revocations of a forked inventory (SHOP-8).

Trigger: a rollback loses the revocation of shop-1, a second one loses an import, and a third
operator changes the store. Only the connector has both lost commits. It and hub-1 then run 0.2.1.
Expected: shop-1 is not served.
Failure: 0.2.1 reads neither the further commits of the connector's copy nor those of the proof.
CONTROL=1 keeps the connector on this release.
"""

import os
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell, start_process
from harness.single_host import is_shop_served, run_setup, start_on_host
from harness.sockets import start_echo_server

OLD_BINARY = os.environ["LATEST_RELEASE_BINARY"]
COPY_PATH = Path(RUN_DIRECTORY, "d/connector-1/state/inventory.signed")


def import_and_update_copy(operator, index):
    """Imports a shop, and runs the connector until its copy has it."""
    name = f"added-{index}"
    text = f"name,prefixes\n{name},10.1.{index}.0/24\n"
    Path(RUN_DIRECTORY, operator, "new.csv").write_text(text)
    run_setup("shops import new.csv", operator)
    connector = start_on_host("connector-1")
    seconds = wait_until(lambda: COPY_PATH.exists() and name.encode() in COPY_PATH.read_bytes(), 20)
    assert seconds is not None, f"set-up failed: the connector's copy lacks {name}"
    connector.kill()
    connector.wait()


add_node("host")
run_setup("init d", ".")
start_echo_server("host", ("127.0.0.1", 8080))
for name in "second", "third":
    run_shell("host", f"mkdir {name}; cp -a d/*.* {name}; ln -s ../d/store {name}")
    # Links keep the files' identities, as a snapshot of the file system does.
    run_shell("host", f"cp -al d/store snapshot-{name}")
run_setup("shops revoke shop-1")
import_and_update_copy("d", 0)
for index, name in enumerate(["second", "third"], 1):
    run_shell("host", f"rm -r d/store; mv snapshot-{name} d/store")
    import_and_update_copy(name, index)

connector_binary = BINARY if IS_CONTROL else OLD_BINARY
start_process("host", connector_binary, "connector", "--config", "d/connector-1/config.toml")
start_process("host", OLD_BINARY, "hub", "--config", "d/hub-1/config.toml")
start_on_host("shop-1")
is_served = wait_until(is_shop_served, 15) is not None
report_verdict(not is_served, f"the revoked shop is served: {is_served}")
