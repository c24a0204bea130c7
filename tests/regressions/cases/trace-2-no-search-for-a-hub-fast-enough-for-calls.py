"""Calls work while a running hub gives them an RTT under the limit (RT-6).

Trigger: no fault. A shop has LTE with an RTT of 100 ms. Its two preferred hubs are in other
regions, 55 ms from the connector, and the other two hubs are beside the connector.
SLOW_HUB_COUNT=3 LEG_RTT_MS=320 shows the second cause: the shop dials only one further hub.
CONTROL=1 leaves the last of those legs fast.
Expected: within 20 s, the shop uses a hub through which a call works.
Failure: the shop never dials another hub, and every datagram is refused.
"""

import time

from harness.case import IS_CONTROL, get_option, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology_with_uplinks,
    kill_gateway,
    launch_cluster_on_slow_links,
    launch_gateway,
    list_gateways,
    list_hubs,
    start_call,
)
from harness.nodes import NAMESPACE_PATHS, build_delay_line, run_shell, start_process
from harness.sockets import is_echoed

CONNECTOR_ADDRESS = "172.21.1.1"
SLOW_HUB_COUNT, LEG_RTT_MS = get_option("SLOW_HUB_COUNT", 2), get_option("LEG_RTT_MS", 55)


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
    [[("lte", 100, 10, False)]], hub_count=4, connector_count=1, has_etcd=False, connector_workers=1
)
launch_cluster_on_slow_links()
# Each crash of the active hub shows the next one in the shop's order.
preferred_hubs = []
for _ in range(SLOW_HUB_COUNT):
    assert wait_until(lambda: list_hubs(1)[0] not in preferred_hubs, 10) is not None
    time.sleep(4)
    preferred_hubs.append(list_hubs(1)[0])
    kill_gateway(preferred_hubs[-1])
for gateway in list_gateways():
    if gateway not in preferred_hubs:
        kill_gateway(gateway)
for hub in preferred_hubs[: SLOW_HUB_COUNT - IS_CONTROL]:
    delay_leg(hub, LEG_RTT_MS)
for gateway in list_gateways():
    if gateway == "shop-1":
        # A shop whose first hubs are not ready dials further ones.
        time.sleep(3)
    launch_gateway(gateway)
seconds = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT, timeout=4), 30)
assert seconds is not None, "set-up failed: no tunnel"

start_time = time.time()
fractions = []
for record in start_call(1, start_time + 30)():
    numbers = [number for number, sent_at in record["sent"].items() if sent_at > start_time + 20]
    fractions.append(sum(number in record["delivered"] for number in numbers) / len(numbers))
report_verdict(
    min(fractions) >= 0.9,
    f"after 20 s, {min(fractions):.0%} of the call was delivered; the shop has tunnels with"
    f" {list_hubs(1)}, and prefers {preferred_hubs}",
)
