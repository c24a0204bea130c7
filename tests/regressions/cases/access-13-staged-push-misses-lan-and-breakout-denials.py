"""A staged candidate is rolled back if it denies traffic from a canary that the current text
allows.

Trigger: a guest connects three times a second to a printer in its shop, and to a server on the
internet. The operator stages a candidate that denies the first, and then one that denies the
second.
Expected: each push rolls back and exits with 1. Failure: each is promoted to all shops,
although every attempt was denied.
With CONTROL=1, the candidate denies the guest's connections to the data centre instead.
"""

import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, connect_nodes, start_process
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    edit_config,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, start_echo_server, start_socket_thread

DESTINATIONS = {
    "printer": (LAN_ADDRESS, 9100),
    "internet": ("203.0.114.7", 443),
    "data centre": (SERVER_ADDRESS, 9000),
}
BREAKOUT_RULE = """
[[segment]]
name = "guests"
prefix_positions = [2]

[[breakout]]
from = ["guests"]
"""
DENY_RULE = '[[access]]\naction = "deny"\nfrom = ["guests"]\n'
ADDITIONS = {
    "printer": DENY_RULE + "same_shop = true\n",
    "internet": "ports = [80]\n",
    "data centre": DENY_RULE + 'to = ["datacentre"]\n',
}
denial_counts = dict.fromkeys(DESTINATIONS, 0)


def write_policy(text):
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("w") as policy:
        policy.write(text)


def connect_repeatedly(name):
    for _ in range(300):
        denial_counts[name] += not is_echoed("guest", DESTINATIONS[name])
        time.sleep(0.3)


build_single_shop(
    "--hub 192.0.2.1:7000 --private-ip 192.0.2.1 --service 10.0.0.0/16 --uplink fiber=wan0"
    " --shops 2"
)
for node in "guest", "internet", "shop2":
    add_node(node)
connect_nodes("guest", "eth0", "10.129.0.10", "shop", "lan1", "10.129.0.1")
connect_nodes("internet", "eth0", DESTINATIONS["internet"][0], "net", "internet0", "203.0.114.254")
connect_nodes("shop2", "wan0", "198.51.101.2", "net", "shop2", "198.51.101.254")
edit_config("shop-1", '["lan0"]', '["lan0", "lan1"]')
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write("name,prefixes\nshop-1,10.128.0.0/24 10.129.0.0/24\n")
run_on_hub("shops import shops.csv")
start_single_shop()
start_process("shop2", BINARY, "shop", "--config", "d/shop-2/config.toml")
wait_until_connected()
for node, name in ("lan", "printer"), ("internet", "internet"), ("app", "data centre"):
    start_echo_server(node, DESTINATIONS[name])
current_text = Path(f"{RUN_DIRECTORY}/d/policy.toml").read_text() + BREAKOUT_RULE

promotions = {}
for name in ["data centre"] if IS_CONTROL else ["printer", "internet"]:
    write_policy(current_text)
    run_on_hub("policy push policy.toml")
    run_on_hub("policy status --wait 10s")
    assert wait_until(lambda name=name: is_echoed("guest", DESTINATIONS[name]), 5) is not None, (
        f"set-up failed: no {name}"
    )
    start_socket_thread(connect_repeatedly, name)
    time.sleep(6)
    write_policy(current_text + ADDITIONS[name])
    output = run_on_hub(
        "policy push policy.toml --shop shop-1 --watch 15s && echo status=0 || echo status=$?"
    )
    print(output)
    assert denial_counts[name] > 0, "set-up failed: the candidate denies nothing"
    if "status=0" in output:
        promotions[name] = denial_counts[name]

# What the current text denies too is no reason for a rollback.
restricted_text = current_text + ADDITIONS["printer"]
write_policy(restricted_text)
run_on_hub("policy push policy.toml")
run_on_hub("policy status --wait 10s")
start_socket_thread(connect_repeatedly, "printer")
write_policy(f"# unchanged\n{restricted_text}")
output = run_on_hub("policy push policy.toml --shop shop-1 --watch 5s || true")
is_harmless_promoted = "promoted" in output
report_verdict(
    not promotions and is_harmless_promoted,
    f"promoted candidates, with their denied connections: {promotions};"
    f" a harmless one is promoted: {is_harmless_promoted}",
)
