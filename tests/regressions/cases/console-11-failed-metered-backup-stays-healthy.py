"""A shop is `degraded` once it has reported the failure of an uplink.

Trigger: the metered LTE uplink beside a working fiber loses its link.
Expected: `uplink failed` in the shop's history within 15 s, `degraded` at most 5 s later, and
`healthy` within 15 s of the link's return.
Failure: the shop notices after a minute, and the hub shows it as `healthy` for 150 s.
CONTROL=1 leaves the uplink unmetered.
"""

import json

from harness.case import IS_CONTROL, measure_delay, report_verdict, wait_until
from harness.cluster import build_topology_with_uplinks, launch_cluster, run_operator_command
from harness.nodes import run_shell


def has_failure_event():
    events = json.loads(run_operator_command("history shop-1 --json")[1])
    return any(it["message"] == "uplink failed" and it["fields"]["kind"] == "lte" for it in events)


def get_level():
    output = run_operator_command("status --fleet operator.toml --worst 1 --json")[1]
    return json.loads(output)[0]["level"]


uplinks = [("fiber", 20, 20, False), ("lte", 60, 10, not IS_CONTROL)]
build_topology_with_uplinks([uplinks], hub_count=2, connector_count=1, has_etcd=False)
launch_cluster(settling_time_s=8)
assert get_level() == "healthy", "set-up failed: the shop has a fault"
run_shell("shop-1", "ip link set wan1 down")
seconds = wait_until(has_failure_event, 15)
degraded_s = measure_delay(lambda: get_level() == "degraded", 10)
level = get_level()
run_shell("shop-1", "ip link set wan1 up; ip route add default via 172.23.1.254 dev wan1 metric 2")
recovery_s = wait_until(lambda: get_level() == "healthy", 15)
report_verdict(
    seconds is not None and level == "degraded" and degraded_s <= 5 and recovery_s is not None,
    f"`uplink failed` after {seconds} s; {degraded_s} s later the shop is {level}; "
    f"recovery takes {recovery_s} s",
)
