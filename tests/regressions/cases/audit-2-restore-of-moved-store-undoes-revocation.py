"""After a restore, commands start from the operator's inventory if that is newer (STORE-7).

Trigger: the store has moved once to another location. Afterwards the operator takes a backup,
revokes a shop and pushes a version. The store is lost, and is restored at a third location.
CONTROL=1 omits the first move.
Expected: the shop is still revoked after `policy push --after-restore`.
Failure: it is enrolled again. The operator's latest copies are in a subdirectory of
`other-stores`, and a new location starts from the stale copies of the first store.
"""

import re
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup


def set_store_path(old_name, new_name):
    path = Path(RUN_DIRECTORY, "d/operator.toml")
    text, count = re.subn(rf'(["/]){old_name}"', rf'\1{new_name}"', path.read_text())
    assert count == 1, f"set-up failed: {text}"
    path.write_text(text)


add_node("host")
run_setup("init d", ".")
run_setup("shops import shops.csv")
store_name = "store"
if not IS_CONTROL:
    run_shell("host", "mv d/store d/second")
    set_store_path(store_name, "second")
    store_name = "second"
run_setup("policy push policy.toml")
run_shell("host", f"cp -a d/{store_name} backup")
run_setup("shops revoke shop-1")
assert "revoked" in run_setup("shops list"), "set-up failed: no revocation"

run_shell("host", f"rm -r d/{store_name}; cp -a backup d/third")
set_store_path(store_name, "third")
run_setup("policy push policy.toml --after-restore 10")
state = run_on_host("shops list")[1].splitlines()[-1]
report_verdict("revoked" in state, f"after the restore: {' '.join(state.split())}")
