"""A shop follows the current policy, whichever services its `prefixes` list.

Trigger: the shop's file has three prefixes, as an earlier enrollment and an operator wrote them: a
former service, a current service and a reserved range. One push removes the service, and another
adds a breakout rule.
Expected: the removed service follows the host's routes, and the breakout rule applies to the former
one. The reserved range stays refused. After a boot, all three are guarded.
Failure: the file's prefixes stay intercepted, so the shop refuses what `explain` allows.
CONTROL=1 lists only the reserved range.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell
from harness.segmented_shop import (
    GUEST_SEGMENT,
    INTERNET_ADDRESS,
    build_segmented_shop,
    is_secret_seen,
    reboot_shop,
    start_shop,
    stop_process,
)
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    edit_config,
    extend_policy,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_echo_server

FORMER, REMOVED, RESERVED = (INTERNET_ADDRESS, 443), ("203.0.115.7", 443), ("172.20.0.7", 443)


def is_sent_in_clear(destination):
    return is_secret_seen(open_socket("shop"), destination)


build_segmented_shop()
policy = Path(RUN_DIRECTORY, "d/policy.toml")
later_text = policy.read_text()
policy.write_text(later_text.replace('"10.0.0.0/16"', '"10.0.0.0/16", "203.0.115.0/24"'))
services = "" if IS_CONTROL else f', "{INTERNET_ADDRESS}/32", "203.0.115.0/24"'
edit_config("shop-1", '"10.0.0.0/16"', f'"10.0.0.0/16", "172.20.0.0/16"{services}')
# An ICMP error would quote the payload that the connector delivers.
run_shell("net", "ip route add blackhole 203.0.115.0/24")
start_echo_server("internet", FORMER)
shop = start_single_shop()["shop-1"]
wait_until_connected()
extend_policy("")
assert not is_sent_in_clear(REMOVED), "set-up failed: the service is not intercepted"

policy.write_text(later_text)
extend_policy("")
stop_process(shop)
shop = start_shop()
assert wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 20) is not None, "set-up failed"
results = {"removed service": wait_until(lambda: is_sent_in_clear(REMOVED), 5) is not None}
extend_policy(f'\n{GUEST_SEGMENT}[[breakout]]\nfrom = ["guests"]\n')
results["breakout"] = wait_until(lambda: is_echoed("guest", FORMER), 5) is not None
results["other segment"] = not is_secret_seen(open_socket("lan"), FORMER)
results["reserved range"] = not is_sent_in_clear(RESERVED)
stop_process(shop)
reboot_shop()
guarded = [RESERVED] if IS_CONTROL else [FORMER, REMOVED, RESERVED]
results["guard"] = not any(map(is_sent_in_clear, guarded))
report_verdict(all(results.values()), f"as expected: {results}")
