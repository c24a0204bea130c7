"""Access rules hold between the LANs of a shop in every state of its gateway.

Trigger: the shop has `block_when_stopped = false`, which the documents describe for tunnel
traffic and for the time before the first policy. A rule denies the guests. The gateway stops
with SIGTERM.
Expected: a guest cannot connect to a till. Failure: the gateway deletes the access rules on
exit, and the guest connects.
With CONTROL=1, `block_when_stopped` is true.
"""

from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node, connect_nodes, run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    build_single_shop,
    edit_config,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, start_echo_server

TILL = (LAN_ADDRESS, 5900)
RULES = """
[[segment]]
name = "guests"
prefix_positions = [2]

[[access]]
action = "deny"
from = ["guests"]
"""


build_single_shop()
add_node("guest")
connect_nodes("guest", "eth0", "10.129.0.10", "shop", "lan1", "10.129.0.1")
edit_config("shop-1", '["lan0"]', '["lan0", "lan1"]')
if not IS_CONTROL:
    edit_config("shop-1", "block_when_stopped = true", "block_when_stopped = false")
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write("name,prefixes\nshop-1,10.128.0.0/24 10.129.0.0/24\n")
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(RULES)
run_on_hub("shops import shops.csv")
run_on_hub("policy push policy.toml")
shop = start_single_shop()["shop-1"]
wait_until_connected()
run_on_hub("policy status --wait 10s")
start_echo_server("lan", TILL)
assert not is_echoed("guest", TILL), "set-up failed: the rule is not in force"

shop.terminate()
shop.wait()
passes = {"stopped": is_echoed("guest", TILL)}
run_shell("shop", f"'{BINARY}' cleanup; '{BINARY}' guard --config d/shop-1/config.toml")
passes["after the guard at boot"] = is_echoed("guest", TILL)
report_verdict(not any(passes.values()), f"the guest connects to the till: {passes}")
