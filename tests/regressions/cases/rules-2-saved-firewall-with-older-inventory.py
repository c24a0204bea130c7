"""A saved firewall opens nothing between a shop's LANs.

Trigger: the firewall is saved. An import then moves the shop into a group whose guests may not
reach the tills, without a policy push. The firewall is reloaded while the gateway is stopped, and
the gateway starts while no hub answers.
Expected: the guest never reaches the till, as after a push.
Failure: the saved table has the same version's mark, so the routing rules accept it, and neither
`nestgate guard` nor the gateway replaces it.
CONTROL=1 pushes the same policy again after the import.
"""

import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell
from harness.segmented_shop import (
    GUEST_SEGMENT,
    build_segmented_shop,
    run_guard,
    start_shop,
    stop_process,
)
from harness.single_shop import (
    LAN_ADDRESS,
    extend_policy,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, start_echo_server

TILL = (LAN_ADDRESS, 5900)
DENY_RULE = '[[access]]\naction = "deny"\nfrom = ["guests"]\n'


def is_till_reached():
    return is_echoed("guest", TILL, timeout=0.5)


build_segmented_shop()
gateways = start_single_shop()
wait_until_connected()
start_echo_server("lan", TILL)
extend_policy(f'{GUEST_SEGMENT}{DENY_RULE}ports = [23]\n{DENY_RULE}groups = ["strict"]\n')
assert is_till_reached(), "set-up failed: the guest is denied before the import"
run_shell("shop", "nft list ruleset > saved-firewall")
Path(RUN_DIRECTORY, "d/shops.csv").write_text(
    "name,group,prefixes\nshop-1,strict,10.128.0.0/24 10.129.0.0/24 10.130.0.0/24\n"
)
run_on_hub("shops import shops.csv")
assert wait_until(lambda: not is_till_reached(), 15) is not None, "set-up failed: not applied"
if IS_CONTROL:
    extend_policy("")
time.sleep(1)

stop_process(gateways["shop-1"])
gateways["hub-1"].send_signal(signal.SIGSTOP)
run_shell("shop", "nft flush ruleset; nft -f saved-firewall")
results = {"after the reload": is_till_reached()}
run_guard()
results["after the guard"] = is_till_reached()
start_shop()
time.sleep(3)
results["after a start"] = is_till_reached()
report_verdict(not any(results.values()), f"the guest reaches the till: {results}")
