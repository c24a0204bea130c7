"""A push after a rollback loses no change while a hub of 0.2.1 runs (SHOP-5, SHOP-8, TRUST-4).

Trigger: a rollback loses an import, the revocation of an enrolled shop, and that of a pending shop
with a token. A second operator changes the store. A hub of 0.2.1 then writes the lost commit as the
proof, without its record, and that operator pushes. The first operator still has the whole commit.
Expected: both operators list the import and both revocations, and the withdrawn token is refused.
Failure: the push counts as a descendant of the lost commit, so every client drops its changes.
CONTROL=1 runs that hub with this release.
"""

import json
import os
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell, start_process
from harness.single_host import run_on_host, run_setup

HUB_BINARY = BINARY if IS_CONTROL else os.environ["LATEST_RELEASE_BINARY"]
COPY_PATH = Path(RUN_DIRECTORY, "d/hub-1/state/inventory.signed")


def import_shop(operator, name, index):
    text = f"name,prefixes\n{name},10.1.{index}.0/24\n"
    Path(RUN_DIRECTORY, operator, "new.csv").write_text(text)
    run_setup("shops import new.csv", operator)


def list_states(operator):
    shops = json.loads(run_setup("shops list --json", operator).splitlines()[-1])
    return {shop["name"]: shop["state"] for shop in shops}


def start_hub_and_wait(name):
    """Returns the hub once its copy of the inventory has the shop `name`."""
    hub = start_process("host", HUB_BINARY, "hub", "--config", "d/hub-1/config.toml")
    seconds = wait_until(lambda: COPY_PATH.exists() and name in COPY_PATH.read_bytes(), 20)
    assert seconds is not None, f"set-up failed: the hub's copy lacks {name}"
    return hub


add_node("host")
run_setup("init d", ".")
import_shop("d", "stolen", 0)
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token stolen").splitlines()[-1])
run_shell(
    "host",
    "mkdir second; cp -a d/*.* second; ln -s ../d/store second; "
    # A link keeps the file's identity, as a snapshot of the file system does.
    "ln d/store/state/inventory snapshot",
)
run_setup("shops revoke shop-1 stolen")
import_shop("d", "lost", 1)
hub = start_hub_and_wait(b"lost")
hub.kill()
hub.wait()

run_shell("host", "mv snapshot d/store/state/inventory")
import_shop("second", "later", 2)
start_hub_and_wait(b"later")
assert list_states("second")["shop-1"] == "revoked", "set-up failed: the hub wrote no proof"
run_setup("policy push policy.toml", "second")

expected = {"shop-1": "revoked", "stolen": "revoked", "lost": "pending", "later": "pending"}
states = [list_states("d")]
run_setup("policy push policy.toml")
states.append(list_states("second"))
is_token_valid = run_on_host("enroll device --token-file token")[0] == 0
report_verdict(
    states == [expected] * 2 and not is_token_valid,
    f"the operators list {states}; the withdrawn token enrolls a device: {is_token_valid}",
)
