"""`store backup` and `restore` recover a deployment; after a rotation, the operator backs up the
new key and gives it to the other operators.

Trigger: backup, `rotate-key` by operator A, who gives policy.key to operator B as docs/trust.md
says. B uses it. The store is then restored from the backup, and B runs the documented `policy
push --after-restore`.
Expected: the push succeeds, and the gateways acknowledge it.
Failure: B's commands never saved the key chain, since they changed no shop. The restored store
lacks it too, so the current key is refused. Without A's inventory.signed, B can never push to
this deployment again.
CONTROL=1 takes the backup after the rotation.
"""

import shutil
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node
from harness.single_host import run_on_host, run_setup, start_on_host


def copy_directory(source, destination):
    shutil.rmtree(f"{RUN_DIRECTORY}/d/{destination}", ignore_errors=True)
    shutil.copytree(f"{RUN_DIRECTORY}/d/{source}", f"{RUN_DIRECTORY}/d/{destination}")


add_node("host")
run_setup("init d", ".")
shutil.copytree(
    f"{RUN_DIRECTORY}/d", f"{RUN_DIRECTORY}/operator-b", ignore=shutil.ignore_patterns("store")
)
Path(f"{RUN_DIRECTORY}/operator-b/store").symlink_to(f"{RUN_DIRECTORY}/d/store")
for gateway in "hub-1", "hub-2", "connector-1", "shop-1":
    start_on_host(gateway)
copy_directory("store", "backup")

run_setup("policy rotate-key")
shutil.copy(f"{RUN_DIRECTORY}/d/policy.key", f"{RUN_DIRECTORY}/operator-b/policy.key")
run_setup("policy push policy.toml", "operator-b")
run_setup("policy status --wait 20s", "operator-b")
if IS_CONTROL:
    copy_directory("store", "backup")

copy_directory("backup", "store")
push_status, output = run_on_host("policy push policy.toml --after-restore 3", "operator-b")
is_acknowledged = push_status == 0 and run_on_host("policy status --wait 20s", "operator-b")[0] == 0
report_verdict(is_acknowledged, f"push status {push_status}: {output.splitlines()[-1]}")
