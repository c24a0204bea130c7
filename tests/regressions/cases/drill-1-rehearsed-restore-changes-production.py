"""A rehearsed restore on another store changes nothing in production.

Trigger: the operator restores a backup into a second store, with a second configuration beside the
real `policy.key`. There it tries to revoke a shop, and to push with `--after-restore`.
Expected: production keeps its version and its shop, and accepts the next push.
Failure: the copies beside the key make production count as rolled back, and revoke the shop.
CONTROL=1 rehearses in a copy of the operator's directory.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup

add_node("host")
run_setup("init d", ".")
directory, name = ("copy", "operator.toml") if IS_CONTROL else ("d", "drill.toml")
run_shell("host", f"cp -a d copy; cp -a d/store {directory}/drill-store")
text = Path(RUN_DIRECTORY, "d/operator.toml").read_text()
assert '"store"' in text, "set-up failed: no directory store"
Path(RUN_DIRECTORY, directory, name).write_text(text.replace('"store"', '"drill-store"'))
for command in "shops revoke shop-1", "policy push policy.toml --after-restore 41":
    status, output = run_on_host(f"{command} --config {name}", directory)
    assert status == 0 or ("To rehearse" in output and not IS_CONTROL), f"set-up failed: {output}"

is_enrolled = "enrolled" in run_on_host("shops list")[1]
status, output = run_on_host("policy push policy.toml")
report_verdict(
    is_enrolled and output.endswith("pushed version 2"),
    f"the shop is enrolled: {is_enrolled}; the push gives status {status}, {output[:80]!r}",
)
