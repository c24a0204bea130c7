"""A candidate is promoted only if the running connectors have applied it.

Trigger: the connector loses the store, and keeps carrying traffic with the current text. The
operator stages a candidate.
Expected: the push rolls back and names the connector, whose denials the watch cannot have seen.
Failure: the candidate is promoted to all shops.
CONTROL=1 stops the connector instead, and expects a promotion.
"""

import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host
from harness.single_shop import edit_config

add_node("host")
run_setup("init d", ".")
run_shell("host", "ln -s store d/link; echo '# A change.' >> d/policy.toml")
edit_config("connector-1", '"../store"', '"../link"')
gateways = {name: start_on_host(name) for name in ("hub-1", "hub-2", "connector-1", "shop-1")}
run_setup("policy status --wait 20s")
time.sleep(3)
if IS_CONTROL:
    gateways["connector-1"].kill()
else:
    run_shell("host", "rm d/link; touch d/link")
time.sleep(5)
status, output = run_on_host("policy push policy.toml --shop shop-1 --watch 5s")
expected = "promoted" if IS_CONTROL else "connector-1 has not acknowledged"
report_verdict(expected in output, f"status {status}, {output.splitlines()[-1]!r}")
