"""Calls work while an uplink that can carry them works (RT-6, UPL-4).

Trigger: six shops are left with a metered LTE uplink and a satellite, as after a fiber cut. Each
has a call, which only LTE can carry. LTE fails for 90 to 100 s, and returns.
CONTROL=1 does not mark LTE as metered.
Expected: each call resumes within 3 s of LTE's return.
Failure: the shop pings the failed uplink only after an eighth of the outage, up to 18 s, although
the call waits for it. Until then every datagram is refused.
"""

import time

from harness.case import IS_CONTROL, report_verdict, sleep_until
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    drop_packets,
    launch_cluster_on_slow_links,
    start_call,
)

OUTAGE_S, OBSERVATION_S, MAX_RECOVERY_S = 100, 16, 3
UPLINKS = [("lte", 60, 10, not IS_CONTROL), ("satellite", 600, 10, False)]


def list_delivered_send_times(record):
    return [record["sent"][number] for number in record["delivered"]]


build_topology_with_uplinks(
    [UPLINKS] * 6, hub_count=2, connector_count=1, has_etcd=False, connector_workers=1
)
launch_cluster_on_slow_links()
fault_time = time.time() + 5
end_time = fault_time + OUTAGE_S + OBSERVATION_S
calls = [start_call(shop, end_time) for shop in SHOP_NUMBERS]
restore_functions = []
for index, shop in enumerate(SHOP_NUMBERS):
    # Different lengths of the outage give the shops' pings different phases.
    sleep_until(fault_time + 2 * index)
    restore_functions.append(drop_packets(f"iifname s{shop}u0", f"oifname s{shop}u0"))
sleep_until(fault_time + OUTAGE_S)
for restore_uplink in restore_functions:
    restore_uplink()
return_time = time.time()

recovery_times = []
for get_records in calls:
    send_times = list_delivered_send_times(get_records()[0])
    assert min(send_times, default=end_time) < fault_time, "set-up failed: no call before the fault"
    resumed_at = min((it for it in send_times if it > return_time), default=end_time)
    recovery_times.append(round(resumed_at - return_time, 1))
report_verdict(
    max(recovery_times) <= MAX_RECOVERY_S,
    f"the calls resumed {recovery_times} s after LTE's return",
)
