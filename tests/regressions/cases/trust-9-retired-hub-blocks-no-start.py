"""A shop starts without the store although a hub of its configuration is retired (POL-4).

It guards against a fix of trust-2 that waits for every such hub.
Trigger: hub-2 is removed and stopped, and the store fails. The shop restarts, once without each of
the service's two connectors.
Expected: it applies the current version both times.
CONTROL=1 keeps the store.
"""

import re
import signal
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.replaced_hub import GATEWAYS, get_shop_version, push_without_hub, stop_gateway
from harness.single_host import run_setup, start_on_host

CONNECTORS = "connector-1", "connector-2"

add_node("host")
run_setup("init d", ".")
entry = run_setup("provision connector connector-2")
policy = Path(RUN_DIRECTORY, "d/policy.toml")
text = policy.read_text().replace('["connector-1"]', '["connector-1", "connector-2"]')
policy.write_text(text + re.search(r"\[\[connector\]\]\n.+\n.+", entry)[0] + "\n")
push_without_hub("hub-2")
for name in "hub-1", *CONNECTORS, "shop-1":
    GATEWAYS[name] = start_on_host(name)
run_setup("policy status --wait 20s")
if not IS_CONTROL:
    run_shell("host", "mv d/store d/absent")
versions = []
for name in CONNECTORS:
    GATEWAYS[name].send_signal(signal.SIGSTOP)
    stop_gateway("shop-1")
    GATEWAYS["shop-1"] = start_on_host("shop-1")
    wait_until(get_shop_version, 30)
    versions.append(get_shop_version())
    GATEWAYS[name].send_signal(signal.SIGCONT)
report_verdict(versions == [2, 2], f"the shop starts with the versions {versions}")
