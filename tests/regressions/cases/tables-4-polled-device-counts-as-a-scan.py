"""A server that polls many devices through proxied TCP is not limited like a scan.

Trigger: a server in the data centre opens a connection to a till, and closes it. It also tries an
absent address.
Expected: the till is a known next hop for a minute, so that the next poll takes nothing from the
server's rate of new next hops. The absent address is not.
Failure: only forwarded packets make a next hop known. With the default `gc_thresh3`, a server that
keeps polling over 16 devices a second loses SYNs.
CONTROL=1 pings the till instead, whose reply is forwarded.
"""

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import run_shell
from harness.single_shop import build_single_shop, start_single_shop, wait_until_connected
from harness.sockets import is_echoed, start_echo_server

TILL, ABSENT_ADDRESS = ("10.128.0.77", 502), "10.128.0.99"


def list_known_hops():
    return run_shell("shop", "nft list set inet limits_nestgate active_hops_ip || true")


def poll_till():
    if IS_CONTROL:
        run_shell("app", f"ping -c1 -W1 {TILL[0]} || true")
    else:
        is_echoed("app", TILL)
    return f"{TILL[0]} " in list_known_hops()


build_single_shop()
run_shell("lan", f"ip addr add {TILL[0]}/24 dev eth0")
start_single_shop()
wait_until_connected()
start_echo_server("lan", TILL)
assert wait_until(list_known_hops, 40) is not None, "set-up failed: no limits"
is_echoed("app", (ABSENT_ADDRESS, 502))
is_known = wait_until(poll_till, 15) is not None
is_absent_known = ABSENT_ADDRESS in list_known_hops()
report_verdict(
    is_known and not is_absent_known,
    f"the till is known: {is_known}; the absent address is: {is_absent_known}",
)
