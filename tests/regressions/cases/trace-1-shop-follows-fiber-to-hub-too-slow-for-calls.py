"""A shop does not give up a route that carries its calls for one that cannot (RT-6, FAIL-4).

Trigger: a shop has fiber and unmetered LTE. Its standby hub is far from the connector (a leg of
320 ms). The fiber's carrier then loses its route to the active hub, which LTE still reaches.
CONTROL=1 gives the standby's leg 2 ms.
Expected: the call continues, over LTE and the active hub (RTT 60 ms).
Failure: the shop moves to the standby because that answers on fiber, although it ranks that hub
as too slow for calls. It never returns, and every datagram is refused.
"""

import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    launch_cluster_on_slow_links,
    list_hubs,
    start_call,
)
from harness.nodes import NAMESPACE_PATHS, build_delay_line, run_shell, start_process

CONNECTOR_ADDRESS = "172.21.1.1"
UPLINKS = [("fiber", 20, 20, False), ("lte", 60, 10, False)]


def delay_leg(hub, rtt_ms):
    """Routes the packets between `hub` and the connector through a delay line."""
    interface, hub_address = f"leg{hub[-1]}", f"172.20.{hub[-1]}.1"
    ends = NAMESPACE_PATHS[hub], interface, NAMESPACE_PATHS["connector-1"], interface
    start_process("net", build_delay_line(), *ends, str(rtt_ms / 2), "100", "300")
    wait_until(lambda: interface in run_shell("connector-1", "cat /proc/net/dev"), 5)
    for node, local, remote in (
        (hub, hub_address, CONNECTOR_ADDRESS),
        ("connector-1", CONNECTOR_ADDRESS, hub_address),
    ):
        run_shell(
            node, f"ip link set {interface} up; ip route add {remote} dev {interface} src {local}"
        )


build_topology_with_uplinks(
    [UPLINKS], hub_count=2, connector_count=1, has_etcd=False, connector_workers=1
)
launch_cluster_on_slow_links()
active, standby = list_hubs(1)
delay_leg(standby, 2 if IS_CONTROL else 320)
time.sleep(20)
assert list_hubs(1)[0] == active, "set-up failed: the shop has changed its hub"
get_records = start_call(1, time.time() + 30)
time.sleep(3)
fault_time = time.time()
drop_packets(f"iifname s1u0 oifname hub{active[-1]}", f"iifname hub{active[-1]} oifname s1u0")
fractions = []
for record in get_records():
    assert record["delivered"], "set-up failed: no call before the fault"
    numbers = [number for number, sent_at in record["sent"].items() if sent_at > fault_time + 3]
    fractions.append(sum(number in record["delivered"] for number in numbers) / len(numbers))
report_verdict(
    min(fractions) >= 0.9,
    f"from 3 s after the fault, {min(fractions):.0%} of the call was delivered; the shop uses"
    f" {list_hubs(1)[0]}, and the standby was {standby}",
)
