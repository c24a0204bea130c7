"""A return to the latest release leaves no kernel object that it would never update.

Trigger: a shop with segments returns to release 0.2.1 in three ways: with `nestgate upgrade`, with
`--take-over`, and by a crash of the new process during an upgrade.
Expected: the kernel then has the rules that the release installs by itself. A guest never reaches
a till, and payments work.
Failure: the limits and the rules for the gateway's addresses stay.
CONTROL=1 runs only that release, whose path is LATEST_RELEASE_BINARY.
"""

import os
import re
import shutil
import signal
from pathlib import Path

from harness import single_shop
from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell, start_process
from harness.segmented_shop import GUEST_SEGMENT, SHOP_CONFIG, build_segmented_shop
from harness.single_shop import LAN_ADDRESS, PAYMENT_ENDPOINT, extend_policy, wait_until_connected
from harness.sockets import is_echoed, start_echo_server, start_thread

LATEST_RELEASE_BINARY = os.environ["LATEST_RELEASE_BINARY"]
NEW_BINARY = LATEST_RELEASE_BINARY if IS_CONTROL else BINARY
PROGRAM, TILL = Path(RUN_DIRECTORY, "nestgate"), (LAN_ADDRESS, 5900)


def install_program(path):
    shutil.copy(path, f"{PROGRAM}.new")
    Path(f"{PROGRAM}.new").rename(PROGRAM)


def upgrade_shop(path):
    install_program(path)
    return start_process("shop", PROGRAM, "upgrade", "--config", SHOP_CONFIG)


def list_objects(has_empty_chains=True):
    """The names of the tables and the chains, and the routing rules."""
    # nft can abort if a gateway replaces a table during the listing.
    ruleset = run_shell("shop", " || ".join(["nft --terse list ruleset"] * 3))
    if not has_empty_chains:
        ruleset = re.sub(r"chain \w+ \{\s*(type .*\s*)?\}", "", ruleset)
    names = re.findall(r"(?:table|chain) .* \{", ruleset)
    return sorted(names + run_shell("shop", "ip rule; ip -6 rule").splitlines())


def list_successors():
    log = Path(RUN_DIRECTORY, "shop.log").read_text()
    return re.findall(r"a new process has taken over process_id=(\d+)", log)


def wait_for_successor(previous_count):
    elapsed = wait_until(lambda: list_successors()[previous_count:], 15)
    assert elapsed is not None, "set-up failed: no handover"


def run_new_program():
    assert upgrade_shop(NEW_BINARY).wait() == 0, "set-up failed: no upgrade"
    has_limits = wait_until(lambda: IS_CONTROL or "limits_nestgate" in str(list_objects()), 40)
    if has_limits is None:
        report_verdict(False, "the new program installs no limits")


def check_return(name, has_empty_chains=True):
    def is_restored():
        is_equal = list_objects(has_empty_chains) == expected_objects[has_empty_chains]
        return is_equal and is_echoed("lan", PAYMENT_ENDPOINT)

    if wait_until(is_restored, 30) is None:
        difference = set(list_objects(has_empty_chains)) ^ set(expected_objects[has_empty_chains])
        report_verdict(False, f"after {name}, no payment works or the rules differ: {difference}")


def probe_till():
    while wait_until(lambda: is_echoed("guest", TILL), 1) is None:
        pass
    leaks.append(TILL)


single_shop.BINARY = LATEST_RELEASE_BINARY
build_segmented_shop()
install_program(LATEST_RELEASE_BINARY)
for node, gateway in ("hub", "hub-1"), ("dc", "connector-1"), ("shop", "shop-1"):
    start_process(node, PROGRAM, gateway[:-2], "--config", f"d/{gateway}/config.toml")
wait_until_connected()
start_echo_server("lan", TILL)
extend_policy(f'\n{GUEST_SEGMENT}[[access]]\naction = "deny"\nfrom = ["guests"]\n')
expected_objects, leaks = {it: list_objects(it) for it in (False, True)}, []
start_thread(probe_till)

run_new_program()
assert upgrade_shop(LATEST_RELEASE_BINARY).wait() == 0, "set-up failed: no downgrade"
check_return("`nestgate upgrade`")

run_new_program()
install_program(LATEST_RELEASE_BINARY)
successor_count = len(list_successors())
start_process("shop", PROGRAM, "shop", "--config", SHOP_CONFIG, "--take-over")
wait_for_successor(successor_count)
check_return("`--take-over`")

# Without its hub, the new process cannot finish the upgrade before it is killed.
run_shell("net", "ip route add blackhole 198.51.100.2/32")
successor_count = len(list_successors())
upgrade = upgrade_shop(NEW_BINARY)
wait_for_successor(successor_count)
wait_until(lambda: IS_CONTROL or "chain gateway {" in list_objects(), 5)
os.kill(int(list_successors()[-1]), signal.SIGKILL)
run_shell("net", "ip route del blackhole 198.51.100.2/32")
assert upgrade.wait() != 0, "set-up failed: no rollback"
# The release empties the chains that it does not know.
check_return("a crash", has_empty_chains=False)
report_verdict(not leaks, f"all three returns restore the release's rules; leaks: {leaks}")
