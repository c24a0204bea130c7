"""`explain` gives the verdict that the flow really gets, also while a version is staged.

Trigger: a candidate that allows calls between shops is staged on shop-1 only. shop-2 keeps the
text that denies them.
Expected: `explain` and the gateways agree about a flow from shop-1 to shop-2.
Failure: `explain` checks shop-2 against shop-1's text, and exits with 0 (allowed), while the
connector denies the flow.
With CONTROL=1, the candidate is staged on both shops.
"""

from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, connect_nodes, start_process
from harness.single_shop import (
    LAN_ADDRESS,
    PAYMENT_ENDPOINT,
    build_single_shop,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, start_echo_server

PEER = ("10.128.1.10", 9000)
ALLOW_RULE = """
[[segment]]
name = "phones"

[[access]]
action = "allow"
from = ["phones"]
to = ["phones"]
"""


build_single_shop("--hub 192.0.2.1:7000 --service 10.0.0.0/16 --uplink fiber=wan0 --shops 2")
add_node("shop2")
add_node("lan2")
connect_nodes("lan2", "eth0", PEER[0], "shop2", "lan0", "10.128.1.1")
connect_nodes("shop2", "wan0", "198.51.101.2", "net", "shop2", "198.51.101.254")
start_single_shop()
start_process("shop2", BINARY, "shop", "--config", "d/shop-2/config.toml")
wait_until_connected()
assert wait_until(lambda: is_echoed("lan2", PAYMENT_ENDPOINT), 15) is not None, (
    "set-up failed: shop-2 has no tunnel"
)
start_echo_server("lan2", PEER)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(ALLOW_RULE)
run_on_hub(
    "policy push policy.toml --hold --shop shop-1" + (" --shop shop-2" if IS_CONTROL else "")
)
run_on_hub("policy status --wait 10s")
output = run_on_hub(
    f"explain --from {LAN_ADDRESS} --to {PEER[0]}:{PEER[1]} && echo status=0 || echo status=$?"
)
print(output)
is_explained_as_allowed = "status=0" in output
is_carried = wait_until(lambda: is_echoed("lan", PEER), 3) is not None
report_verdict(
    is_explained_as_allowed == is_carried,
    f"explain allows the flow: {is_explained_as_allowed}; it is carried: {is_carried}",
)
