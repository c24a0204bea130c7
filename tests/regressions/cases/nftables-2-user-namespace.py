"""The capabilities of a user namespace are enough, also for 20,000 shops and 400 access rules.

Trigger: the shop and the connector run in user namespaces, as in unprivileged containers. There the
kernel refuses rules that write to a header, and transactions above 200 kB. The inventory and the
policy then change, the firewalls are reloaded, and the connector stops.
Expected: `doctor` passes, payments work throughout, the rules hold, and so does the guard.
Failure: no rule is installed and no payment works, although `doctor` passes.
CONTROL=1 uses the initial user namespace.
"""

import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import NAMESPACE_PATHS, run_shell, start_process
from harness.segmented_shop import GUEST_SEGMENT, build_segmented_shop, stop_process
from harness.single_shop import LAN_ADDRESS, PAYMENT_ENDPOINT, extend_policy, run_on_hub
from harness.sockets import is_echoed, start_echo_server

SHOP_COUNT, RULE_COUNT, FIRST_PORT = 20_000, 400, 20_000
ADDRESSES = {
    "shop": {"lan0": "10.128.0.1", "lan1": "10.129.0.1", "wan0": "198.51.100.2"},
    "dc": {"app0": "10.0.5.1", "eth0": "203.0.113.1"},
}


def move_to_container(node):
    """Returns the command prefix that runs a program in the node's new user namespace."""
    if IS_CONTROL:
        return []
    holder = start_process(node, "unshare", "--user", "--map-root-user", "--net", "sleep", "600")
    wait_until(lambda: Path(f"/proc/{holder.pid}/comm").read_text() == "sleep\n", 10)
    run_shell(node, "; ".join(f"ip link set {it} netns {holder.pid}" for it in ADDRESSES[node]))
    NAMESPACE_PATHS[node] = f"/proc/{holder.pid}/ns/net"
    run_shell(node, "ip link set lo up; sysctl -qw net.ipv4.ip_forward=1")
    for interface, address in ADDRESSES[node].items():
        run_shell(node, f"ip addr add {address}/24 dev {interface}; ip link set {interface} up")
    run_shell(node, f"ip route add default via {address.rsplit('.', 1)[0]}.254")
    return ["nsenter", "--user", "--target", str(holder.pid)]


def start_command(node, command, gateway):
    arguments = [BINARY, command, "--config", f"d/{gateway}/config.toml"]
    return start_process(node, *command_prefixes.get(node, []), *arguments)


def import_shops(indexes):
    """No two prefixes are adjacent. Returns the last one."""
    prefixes = [f"11.{it // 128}.{it % 128 * 2}.0/24" for it in indexes]
    rows = "".join(
        f"far-{index},{prefix}\n" for index, prefix in zip(indexes, prefixes, strict=True)
    )
    Path(RUN_DIRECTORY, "d/far.csv").write_text(f"name,prefixes\n{rows}")
    run_on_hub("shops import far.csv")
    return prefixes[-1]


def check_state(step, condition):
    if wait_until(condition, 40) is None:
        report_verdict(False, f"failed: {step}")


def has_prefix(prefix):
    ruleset = run_shell("dc", "nft list ruleset")
    return "chain guard_forward" in ruleset and prefix in ruleset and "11.0.0.0/24" in ruleset


def are_rules_enforced():
    ports = FIRST_PORT + RULE_COUNT - 1, FIRST_PORT + RULE_COUNT
    return [is_echoed("guest", (LAN_ADDRESS, port)) for port in ports] == [False, True]


build_segmented_shop()
command_prefixes = {node: move_to_container(node) for node in ADDRESSES}
last_prefix = import_shops(range(SHOP_COUNT - 2))
start_echo_server("app", PAYMENT_ENDPOINT)
for port in FIRST_PORT + RULE_COUNT - 1, FIRST_PORT + RULE_COUNT:
    start_echo_server("lan", (LAN_ADDRESS, port))
assert start_command("shop", "doctor", "shop-1").wait() == 0, "set-up failed: doctor fails"
start_command("hub", "hub", "hub-1")
start_command("shop", "shop", "shop-1")
connector = start_command("dc", "connector", "connector-1")
check_state("a payment", lambda: is_echoed("lan", PAYMENT_ENDPOINT))
check_state("the inventory", lambda: has_prefix(last_prefix))

last_prefix = import_shops([SHOP_COUNT])
failed_count, deadline = 0, time.monotonic() + 60
while not has_prefix(last_prefix) and time.monotonic() < deadline:
    failed_count += not is_echoed("lan", PAYMENT_ENDPOINT, timeout=10)
check_state("payments during an import", lambda: has_prefix(last_prefix) and failed_count == 0)
rule = '[[access]]\naction = "deny"\nfrom = ["guests"]\nports = [{}, 9]\n'
extend_policy(GUEST_SEGMENT + "".join(rule.format(FIRST_PORT + it) for it in range(RULE_COUNT)))
check_state("the access rules", are_rules_enforced)
check_state("the shop's doctor", lambda: start_command("shop", "doctor", "shop-1").wait() == 0)
check_state("the other doctor", lambda: start_command("dc", "doctor", "connector-1").wait() == 0)
for node in ADDRESSES:
    run_shell(node, "nft flush ruleset")
check_state("a payment after a reload", lambda: is_echoed("lan", PAYMENT_ENDPOINT))
check_state("the rules after a reload", lambda: has_prefix(last_prefix) and are_rules_enforced())
stop_process(connector)
is_guarded = has_prefix(last_prefix) and "chain proxy" not in run_shell("dc", "nft -t list ruleset")
report_verdict(is_guarded, f"all steps work; the stopped connector has its guard: {is_guarded}")
