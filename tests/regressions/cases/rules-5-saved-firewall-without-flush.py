"""A running shop applies the acknowledged version, also after a saved firewall is loaded.

Trigger: `nft list ruleset` is saved while guests may use ports 80 and 443. A push replaces those
with 8080 and 8443. The saved file, which has no `flush ruleset`, is loaded while the gateway runs,
as `systemctl reload nftables` does.
Expected: 3 s later, port 443 is denied and port 8443 is allowed.
Failure: the older version's ports join the named set, and the gateway notices only deletions.
CONTROL=1 flushes the ruleset before it loads the file.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import run_shell
from harness.segmented_shop import GUEST_SEGMENT, build_segmented_shop
from harness.single_shop import LAN_ADDRESS, extend_policy, start_single_shop, wait_until_connected
from harness.sockets import is_echoed, start_echo_server

RULES = """
[[access]]
action = "allow"
from = ["guests"]
same_shop = true
ports = [80, 443]
[[access]]
action = "deny"
from = ["guests"]
"""


def list_open_ports():
    return [port for port in (443, 8443) if is_echoed("guest", (LAN_ADDRESS, port), timeout=0.5)]


build_segmented_shop()
start_single_shop()
wait_until_connected()
for port in 443, 8443:
    start_echo_server("lan", (LAN_ADDRESS, port))
extend_policy(GUEST_SEGMENT + RULES)
run_shell("shop", "nft list ruleset > saved-firewall")
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(policy.read_text().replace("[80, 443]", "[8080, 8443]"))
extend_policy("")
assert list_open_ports() == [8443], "set-up failed: the push is not applied"

flush = "nft flush ruleset; " if IS_CONTROL else ""
run_shell("shop", f"{flush}nft -f saved-firewall || true")
time.sleep(3)
open_ports = list_open_ports()
time.sleep(0 if open_ports == [8443] else 10)
report_verdict(open_ports == [8443], f"open ports: {open_ports}, and later {list_open_ports()}")
