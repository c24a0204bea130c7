"""A staged candidate applies to its canaries, and published routes follow a change.

Trigger: a candidate adds a service in a second data centre, whose connector is in no service of
the current text. It is staged on shop-1.
Expected: that connector publishes the canary's prefix in table 28265, so that the servers'
answers find it.
Failure: it publishes nothing until the promotion, although `explain` allows the canary's flows
through it.
With CONTROL=1, the same text is pushed without staging.
"""

from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, connect_nodes, run_shell, start_process
from harness.single_shop import (
    LAN_ADDRESS,
    build_single_shop,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)

NEW_SERVICE = """
[[service]]
name = "south"
connectors = ["connector-2"]
prefixes = ["10.1.0.0/16"]
"""


def push_policy(text, options=""):
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("w") as policy:
        policy.write(text)
    run_on_hub(f"policy push policy.toml {options}")


def is_route_published():
    return "10.128.0.0/24" in run_shell("dc2", "ip route show table 28265 2> /dev/null || true")


build_single_shop("--hub 192.0.2.1:7000 --service 10.0.0.0/16 --uplink fiber=wan0 --connectors 2")
add_node("dc2")
connect_nodes("dc2", "eth0", "203.0.115.1", "net", "dc2", "203.0.115.254")
current_text = (
    Path(f"{RUN_DIRECTORY}/d/policy.toml")
    .read_text()
    .replace('["connector-1", "connector-2"]', '["connector-1"]')
)
push_policy(current_text)
start_single_shop()
start_process("dc2", BINARY, "connector", "--config", "d/connector-2/config.toml")
wait_until_connected()
assert not is_route_published(), "set-up failed: connector-2 is in a service"

push_policy(current_text + NEW_SERVICE, "" if IS_CONTROL else "--hold --shop shop-1")
run_on_hub("policy status --wait 10s")
print(run_on_hub(f"explain --from {LAN_ADDRESS} --to 10.1.5.7:8583"))
delay = wait_until(is_route_published, 10)
report_verdict(
    delay is not None,
    (
        "connector-2 publishes no route to the canary in 10 s"
        if delay is None
        else f"published after {delay} s"
    ),
)
