"""A shop's kernel keeps the rules of the confirmed version while no hub answers.

Trigger: the shop has the default `interfaces` and a strict reverse-path filter. While it is
stopped, a firewall that was saved under an older version is loaded, and a new VLAN appears. It
then starts with the disk of that version.
Expected: no denied flow passes, and the allowed one does whenever the table is the confirmed one.
Failure: the saved table, or a LAN that the rules do not name, lets a denied flow pass.
With CONTROL=1, the shop only stops and starts.
"""

import signal
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import add_node, connect_nodes, run_shell
from harness.segmented_shop import (
    GUEST_ADDRESS,
    GUEST_SEGMENT,
    build_segmented_shop,
    is_secret_seen,
    run_guard,
    start_shop,
    stop_process,
)
from harness.single_shop import LAN_ADDRESS, extend_policy, start_single_shop, wait_until_connected
from harness.sockets import is_echoed, open_socket, start_echo_server

TILL, PRINTER, CONTAINER = (LAN_ADDRESS, 5900), (GUEST_ADDRESS, 9100), ("172.17.0.2", 80)
DENY_RULE = '[[access]]\naction = "deny"\nfrom = ["guests"]\n'
faults = []


def check_access(state, can_print):
    if is_echoed("guest", TILL, timeout=0.3):
        faults.append(f"the guest reaches the till {state}")
    if can_print and not is_echoed("lan", PRINTER, timeout=5):
        faults.append(f"the till cannot print {state}")


build_segmented_shop(interfaces="")
add_node("container")
connect_nodes("container", "eth0", CONTAINER[0], "shop", "docker0", "172.17.0.1")
run_shell("shop", "sysctl -qw net.ipv4.conf.all.rp_filter=1")
gateways = start_single_shop()
wait_until_connected()
for node, address in ("lan", TILL), ("guest", PRINTER), ("container", CONTAINER):
    start_echo_server(node, address)
extend_policy(GUEST_SEGMENT + DENY_RULE + "ports = [23]\n")
run_shell("shop", "cp -a d/shop-1/state old-state; nft list ruleset > old-firewall")
extend_policy(DENY_RULE)
check_access("while the shop runs", can_print=True)
if not is_echoed("lan", CONTAINER, timeout=5):
    faults.append("the till cannot reach a container")

stop_process(gateways["shop-1"])
gateways["hub-1"].send_signal(signal.SIGSTOP)
if not IS_CONTROL:
    run_shell("shop", "nft flush ruleset; nft -f old-firewall")
    check_access("with the saved firewall", can_print=False)
    run_guard()
    check_access("after the guard", can_print=True)
    run_shell("shop", "rm -r d/shop-1/state; mv old-state d/shop-1/state")
    run_guard()
shop = start_shop()
time.sleep(2)
check_access("after a start", can_print=True)
stop_process(shop)

if not IS_CONTROL:
    add_node("vlan")
    connect_nodes("vlan", "eth0", "10.130.0.10", "shop", "lan2", "10.130.0.1")
    run_shell("shop", "nft flush ruleset")
    if is_secret_seen(open_socket("vlan"), TILL, "lan", "eth0"):
        faults.append("a new VLAN reaches the till without the table")
report_verdict(not faults, "; ".join(faults) or "only the allowed flows pass")
