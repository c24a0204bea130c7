"""A shop leaves a hub that is too slow for calls on the uplinks that voice may use (RT-6, POL-7).

Trigger: a shop has fiber and LTE, and a link rule denies LTE to voice. From the shop's start, the
fiber has an RTT of 260 ms to the preferred hub, and of 20 ms to the standby.
CONTROL=1 has no LTE.
Expected: from 15 s after its start, 98% of the call arrives.
Failure: the shop judges the hub by the LTE path, and keeps it. The call is refused.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict, wait_until
from harness.cluster import (
    build_topology_with_uplinks,
    get_active_hub,
    kill_gateway,
    launch_cluster_on_slow_links,
    launch_gateway,
    run_operator_command,
    start_call,
)
from harness.nodes import NAMESPACE_PATHS, build_delay_line, run_shell, start_process

ADDED_MS = get_option("ADDED_MS", 240)
LINK_RULE = """
[[link_rule]]
classes = ["voice"]
deny = ["lte"]
"""

build_topology_with_uplinks(
    [[("fiber", 20, 20, False), ("lte", 60, 10, False)][: 1 if IS_CONTROL else 2]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(LINK_RULE)
assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
launch_cluster_on_slow_links()
hub = get_active_hub("shop-1")
hub_address, one_way_ms = f"172.20.{hub[-1]}.1", ADDED_MS / 2
ends = NAMESPACE_PATHS[hub], "slow", NAMESPACE_PATHS["net"], "slow"
start_process("net", build_delay_line(), *ends, str(one_way_ms), "100", "300")
wait_until(lambda: "slow" in run_shell("net", "cat /proc/net/dev"), 5)
for node in hub, "net":
    run_shell(node, "ip link set slow up; sysctl -qw net.ipv4.conf.all.rp_filter=0")
    run_shell(node, "sysctl -qw net.ipv4.conf.slow.rp_filter=0")
kill_gateway("shop-1")
run_shell(hub, f"ip route add 172.22.0.0/16 dev slow src {hub_address}")
run_shell("net", f"ip route add {hub_address} dev slow table 7; ip rule add iif s1u0 lookup 7")
launch_gateway("shop-1")
time.sleep(5)
start_time = time.time()
get_records = start_call(1, start_time + 40)
fractions = []
for record in get_records():
    numbers = [number for number, at in record["sent"].items() if at > start_time + 15]
    fractions.append(sum(number in record["delivered"] for number in numbers) / len(numbers))
change_count = Path(RUN_DIRECTORY, "shop-1.log").read_text().count("active hub changed") - 2
report_verdict(
    min(fractions) >= 0.98,
    f"{fractions[0]:.0%} of the call arrived upstream, and {fractions[1]:.0%} downstream; the slow "
    f"hub is {hub}, and the shop uses {get_active_hub('shop-1')} after {change_count} changes",
)
