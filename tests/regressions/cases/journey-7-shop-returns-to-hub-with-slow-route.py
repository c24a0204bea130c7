"""A shop does not keep, or return to, a hub whose route is too slow for calls (RT-6, FAIL-9).

Trigger: the route from the active hub to a shop becomes 160 ms longer, and stays so. The standby's
route keeps its RTT of 20 ms.
CONTROL=1 adds 40 ms, with which calls work through both hubs.
Expected: from 15 s after the change, 98% of the call arrives.
Failure: the shop leaves the hub, returns to it 10 to 60 s later, and then stays. From then on, the
whole call toward the shop is refused.
"""

import time
from pathlib import Path

from harness.case import (
    IS_CONTROL,
    RUN_DIRECTORY,
    get_option,
    report_verdict,
    sleep_until,
    wait_until,
)
from harness.cluster import (
    build_topology_with_uplinks,
    get_active_hub,
    launch_cluster_on_slow_links,
    run_operator_command,
    start_call,
)
from harness.nodes import NAMESPACE_PATHS, build_delay_line, run_shell, start_process

ADDED_MS, IS_SYMMETRIC = (
    get_option("ADDED_MS", 40 if IS_CONTROL else 160),
    get_option("IS_SYMMETRIC", 0),
)

build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
launch_cluster_on_slow_links()
hub = get_active_hub("shop-1")
hub_address, one_way_ms = f"172.20.{hub[-1]}.1", ADDED_MS / (1 + IS_SYMMETRIC)
ends = NAMESPACE_PATHS[hub], "slow", NAMESPACE_PATHS["net"], "slow"
start_process("net", build_delay_line(), *ends, str(one_way_ms), "100", "300")
wait_until(lambda: "slow" in run_shell("net", "cat /proc/net/dev"), 5)
for node in hub, "net":
    run_shell(node, "ip link set slow up; sysctl -qw net.ipv4.conf.all.rp_filter=0")
    run_shell(node, "sysctl -qw net.ipv4.conf.slow.rp_filter=0")
fault_time = time.time() + 3
get_records = start_call(1, fault_time + 80)
sleep_until(fault_time)
run_shell(hub, f"ip route add 172.22.0.0/16 dev slow src {hub_address}")
if IS_SYMMETRIC:
    run_shell("net", f"ip route add {hub_address} dev slow table 7; ip rule add iif s1u0 lookup 7")
sleep_until(fault_time + 78)
print(run_operator_command("status --config shop-1/config.toml", "shop-1")[1])
fractions = []
for record in get_records():
    numbers = [number for number, at in record["sent"].items() if at > fault_time + 15]
    fractions.append(sum(number in record["delivered"] for number in numbers) / len(numbers))
change_count = Path(RUN_DIRECTORY, "shop-1.log").read_text().count("active hub changed") - 1
report_verdict(
    min(fractions) >= 0.98,
    f"{fractions[0]:.0%} of the call arrived upstream, and {fractions[1]:.0%} downstream; the slow "
    f"hub is {hub}, and the shop uses {get_active_hub('shop-1')} after {change_count} changes",
)
