"""Without --force, a push that keeps no current hub is refused.

Trigger: the store has no quorum when `policy push` starts, and has one again 10 s later.
Expected: the push fails, and the running shop keeps its service.
Failure: the failed read of the current policy skips the check. The push commits a policy with
no current hub, exits 0, prints no gateway change, and the shop loses its service.
CONTROL=1 leaves the store available.
"""

import signal
import threading
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import add_node
from harness.single_host import is_shop_served, run_on_host, run_setup, start_members, start_on_host
from harness.sockets import start_echo_server

ETCD_OPTIONS = "--etcd 127.0.0.1:2379 --etcd 127.0.0.1:2389 --etcd 127.0.0.1:2399"
OUTAGE_SECONDS = 10

add_node("host")
run_setup(f"init d {ETCD_OPTIONS}", ".")
members = start_members("--new-cluster")
run_setup("policy push policy.toml")
run_setup("shops import shops.csv")
for gateway in "hub-1", "hub-2", "connector-1", "shop-1":
    start_on_host(gateway)
start_echo_server("host", ("127.0.0.1", 8080))
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"

# The wrong file: the policy of another deployment, whose hubs have other keys and addresses.
run_setup("init other --hub 127.0.0.9:7000", ".")

if not IS_CONTROL:
    for member in members[1:]:
        member.send_signal(signal.SIGSTOP)
        threading.Timer(OUTAGE_SECONDS, member.send_signal, [signal.SIGCONT]).start()
started_at = time.monotonic()
push_status, _ = run_on_host("policy push ../other/policy.toml")
time.sleep(0 if IS_CONTROL else max(0, started_at + OUTAGE_SECONDS - time.monotonic()))
time.sleep(8)
is_committed = "127.0.0.9" in run_setup("policy show")
report_verdict(
    not is_committed,
    f"push status {push_status}; policy without a current hub committed: {is_committed}; "
    f"shop served: {is_shop_served()}",
)
