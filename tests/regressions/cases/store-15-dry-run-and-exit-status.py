"""An import names an invalid row's line, `--dry-run` reports the import's effect, and a
`--version` that is too low gives status 1.

Trigger: a CSV row with the name of a hub; a staged push with a stale --version.
Expected: the dry run and the import both fail and name line 3; the push exits with 1.
Failure: the dry run succeeds with "2 added"; the import fails without a line; the push exits
with 2.
CONTROL=1 uses a row with an overlapping prefix, and a push that is not staged.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node
from harness.single_host import run_on_host, run_setup

add_node("host")
run_setup("init d", ".")
with Path(f"{RUN_DIRECTORY}/d/new.csv").open("w") as file:
    file.write(
        "name,prefixes\nshop-2,10.128.1.0/24\n"
        + ("shop-3,10.128.1.0/24\n" if IS_CONTROL else "Hub-1,10.128.2.0/24\n")
    )
dry_run_status, _ = run_on_host("shops import new.csv --dry-run")
_, import_output = run_on_host("shops import new.csv")
push_status, _ = run_on_host(
    "policy push policy.toml --version 1" + ("" if IS_CONTROL else " --percent 50 --hold")
)
has_line = "line 3" in import_output
report_verdict(
    dry_run_status == 2 and has_line and push_status == 1,
    f"dry run status {dry_run_status}; the import names the line: {has_line}; stale push status"
    f" {push_status}",
)
