"""`explain` gives the verdict that a flow really gets.

Trigger: the flow's shop is imported, and has not enrolled, so the connector denies its traffic.
Expected: status 1, with the class that the flow will have.
Failure: status 0.
CONTROL=1 asks about an enrolled shop, and expects status 0.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node
from harness.single_host import run_on_host, run_setup

add_node("host")
run_setup("init d --hub 192.0.2.1:7000 --service 10.0.0.0/16 --uplink fiber=wan0 --lan lan0", ".")
Path(RUN_DIRECTORY, "d/new.csv").write_text("name,prefixes\nnew,10.200.0.0/24\n")
run_setup("shops import new.csv")
till = "10.128.0.10" if IS_CONTROL else "10.200.0.10"
status, output = run_on_host(f"explain --from 10.0.5.7 --to {till}:8583")
report_verdict(status == (0 if IS_CONTROL else 1) and "class:" in output, f"status {status}")
