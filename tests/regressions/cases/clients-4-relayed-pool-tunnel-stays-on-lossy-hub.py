"""A pool tunnel that runs through a hub never leaves that hub if it is lossy.

Trigger: the connectors cannot reach each other by UDP, so they pass packets through a hub, and
the router sends the shop's packets to the connector that does not own its flows. Each of three
hubs in turn loses LOSS_PERCENT of its packets. CONTROL=1 lets the connectors reach each other.
Expected: after SETTLING_TIME_S, in which the shop leaves a lossy hub, its call loses nothing.
Failure: while the relaying hub is lossy, the call toward the shop loses as much as that hub
does.
"""

import time

from harness.case import IS_CONTROL, report_verdict, sleep_until
from harness.cluster import (
    build_topology,
    find_busiest_connector,
    get_active_hub,
    get_lan_address,
    launch_cluster,
    route_to_connectors,
)
from harness.nodes import fork_in_node, run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import exchange_voice

LOSS_PERCENT, MAX_LOSS_PERCENT = 15, 3
SETTLING_TIME_S, FAULT_DURATION_S, HUB_COUNT = 6, 12, 3
PHONE, SERVER = (get_lan_address(1), 16000), (SERVER_ADDRESS, 15000)


def drop_packets(node, hook, condition):
    chain = f"chain drops {{ type filter hook {hook} priority 0; {condition} drop; }}"
    run_shell(node, f"nft 'table ip fault {{ {chain}; }}'")


build_topology(
    shop_count=1,
    hub_count=HUB_COUNT,
    connector_count=2,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
)
if not IS_CONTROL:
    drop_packets("net", "forward", "ip saddr 172.21.0.0/16 ip daddr 172.21.0.0/16")
launch_cluster()
owner = find_busiest_connector("shop-1")
route_to_connectors([3 - owner])

started_at = time.time() + 0.5
ends_at = started_at + 1 + HUB_COUNT * FAULT_DURATION_S
get_phone_record = fork_in_node("lan-1", exchange_voice, PHONE, SERVER, started_at, ends_at)
get_server_record = fork_in_node("app", exchange_voice, SERVER, PHONE, started_at + 0.1, ends_at)
sleep_until(started_at + 1)
faults = []
for hub in (f"hub-{number}" for number in range(1, HUB_COUNT + 1)):
    fault_at = time.time()
    drop_packets(hub, "prerouting", f"numgen random mod 100 < {LOSS_PERCENT}")
    sleep_until(fault_at + FAULT_DURATION_S - 0.5)
    faults.append((hub, fault_at + SETTLING_TIME_S, time.time(), get_active_hub("shop-1")))
    run_shell(hub, "nft delete table ip fault")

received = {number for number, _, _ in get_phone_record()["received"]}
send_times = get_server_record()["sent"]
results = []
for hub, first_at, last_at, active_hub in faults:
    sent = {number for number, sent_at in send_times.items() if first_at <= sent_at < last_at}
    results.append((100 * len(sent - received) / len(sent), hub, active_hub))
loss_percent, hub, active_hub = max(results)
report_verdict(
    loss_percent <= MAX_LOSS_PERCENT,
    f"from {SETTLING_TIME_S} s after {hub} became lossy, with the shop on {active_hub}, "
    f"the call toward the shop loses {loss_percent:.1f}%",
)
