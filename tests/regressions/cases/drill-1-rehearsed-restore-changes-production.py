"""A rehearsed restore on another store changes nothing in production.

Trigger: the operator restores a backup into a second store, with a second configuration beside the
real `policy.key`. There it tries to revoke a shop, and to push with `--after-restore`.
It then rehearses in a copy of the operator's directory, as the manual says.
Expected: each rehearsal takes effect in its store, or the first is refused and changes nothing.
Production keeps its version and its shop, and accepts the next push.
Failure: the copies beside the key make production count as rolled back, and revoke the shop.
CONTROL=1 rehearses only in the copy.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup


def read_store_files(store):
    return {path: path.read_bytes() for path in store.rglob("*") if path.is_file()}


def rehearse_restore(directory, name):
    """Returns "applied", "refused", or a description of any other result."""
    store = Path(RUN_DIRECTORY, directory, "drill-store")
    run_shell("host", f"cp -a backup {store}")
    Path(RUN_DIRECTORY, directory, name).write_text(text.replace('"store"', '"drill-store"'))
    files = read_store_files(store / "state")
    commands = "shops revoke shop-1", "policy push policy.toml --after-restore 41"
    results = [run_on_host(f"{command} --config {name}", directory) for command in commands]
    if all(status and "To rehearse" in output for status, output in results):
        return "refused" if read_store_files(store / "state") == files else "refused, but applied"
    is_revoked = "revoked" in run_setup(f"shops list --config {name}", directory)
    is_pushed = results[1][1].endswith("pushed version 42")
    return "applied" if results[0][0] == 0 and is_revoked and is_pushed else f"{results}"


add_node("host")
run_setup("init d", ".")
run_shell("host", "cp -a d copy; cp -a d/store backup")
text = Path(RUN_DIRECTORY, "d/operator.toml").read_text()
assert '"store"' in text, "set-up failed: no directory store"
result_beside_key = "refused" if IS_CONTROL else rehearse_restore("d", "drill.toml")
result_in_copy = rehearse_restore("copy", "operator.toml")

is_enrolled = "enrolled" in run_on_host("shops list")[1]
status, output = run_on_host("policy push policy.toml")
report_verdict(
    result_beside_key in ("refused", "applied")
    and result_in_copy == "applied"
    and is_enrolled
    and output.endswith("pushed version 2"),
    f"the rehearsal beside the key is {result_beside_key}, and that in a copy {result_in_copy}; "
    f"the shop is enrolled: {is_enrolled}; the push gives status {status}, {output[:80]!r}",
)
