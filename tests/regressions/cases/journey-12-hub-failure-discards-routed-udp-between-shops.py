"""Routed UDP between two shops is delivered or refused while a hub fails (B3, RT-4, RT-10).

Trigger: shop 1 sends routed UDP to shop 2, whose only uplink fails. 2.5 s later, shop 1's hub is
paused. Both faults end after 3 s more, and all of that happens twice.
CONTROL=1 leaves out the pause of the hub.
Expected: each datagram arrives or draws an ICMP error.
Failure: the first hop has confirmed the datagrams, and the hub loses the second hop's errors.
"""

import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, sleep_until
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    get_active_hub,
    get_lan_address,
    launch_cluster_on_slow_links,
    run_operator_command,
    signal_gateway,
)
from harness.nodes import fork_in_node
from harness.sockets import exchange_voice

ALLOW_RULE = """
[[segment]]
name = "phones"

[[access]]
action = "allow"
from = ["phones"]
to = ["phones"]
"""

build_topology_with_uplinks(
    [[("lte", 100, 10, False)]] * 2,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ALLOW_RULE)
assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
launch_cluster_on_slow_links()
caller, callee = (get_lan_address(1), 30001), (get_lan_address(2), 30600)
start_time = time.time() + 1
end_time = start_time + 24
get_caller = fork_in_node("lan-1", exchange_voice, caller, callee, start_time, end_time)
get_callee = fork_in_node("lan-2", exchange_voice, callee, caller, start_time + 0.5, end_time)
for offset_s in 3, 13:
    sleep_until(start_time + offset_s)
    hub = get_active_hub("shop-1")
    restore_uplink = drop_packets("iifname s2u0", "oifname s2u0")
    time.sleep(2.5)
    if not IS_CONTROL:
        signal_gateway(hub, signal.SIGSTOP)
    time.sleep(3)
    signal_gateway(hub, signal.SIGCONT)
    restore_uplink()
ends = get_caller(), get_callee()
silent_count = sum(
    len(set(sender["sent"]) - set(sender["refused"]) - {it[0] for it in receiver["received"]})
    for sender, receiver in (ends, ends[::-1])
)
report_verdict(silent_count == 0, f"{silent_count} datagrams were neither delivered nor refused")
