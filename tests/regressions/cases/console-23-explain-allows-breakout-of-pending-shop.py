"""`explain` exits with 1 for a flow of a shop that has not enrolled.

Trigger: the flow of a pending shop matches a breakout rule.
Expected: status 1, as for its flows to a service.
Failure: "allowed", with status 0 and no mention that the shop is pending.
CONTROL=1 asks about a flow to the service.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node
from harness.single_host import run_on_host, run_setup

BREAKOUT_RULE = '[[segment]]\nname = "guests"\n[[breakout]]\nfrom = ["guests"]\n'

add_node("host")
run_setup("init d", ".")
Path(RUN_DIRECTORY, "d/new.csv").write_text("name,prefixes\npending,10.1.0.0/24\n")
run_setup("shops import new.csv")
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(BREAKOUT_RULE + 'prefixes = ["198.51.100.0/24"]\n')
run_setup("policy push policy.toml")
destination = "127.0.0.1" if IS_CONTROL else "198.51.100.7"
status, output = run_on_host(f"explain --from 10.1.0.5 --to {destination}:80")
report_verdict(status == 1, f"status {status}, {output.splitlines()[-1]!r}")
