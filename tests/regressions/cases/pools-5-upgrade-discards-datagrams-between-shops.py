"""In an upgrade, datagrams are delivered in time or refused.

Trigger: a call between two shops with an RTT of 20 ms each. Their connector, which has eight
workers, is upgraded UPGRADE_COUNT times.
Expected: each datagram is delivered, or its sender gets an ICMP error.
Failure: datagrams that the connector has confirmed to the first shop vanish without an error.
CONTROL=1 gives the connector one worker. The case also passes in one run of eight, in which one
worker serves both shops.
"""

import time
from pathlib import Path

from harness import sockets
from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, sleep_until
from harness.cluster import (
    build_topology,
    get_lan_address,
    launch_cluster,
    run_operator_command,
    upgrade_gateway,
)
from harness.nodes import fork_in_node

UPGRADE_COUNT, UPGRADE_INTERVAL_S = 16, 1.5
ACCESS_RULE = (
    '\n[[segment]]\nname = "lan"\n\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n'
)


def count_silent_losses(sender, receiver):
    delivered = {number for number, _, _ in receiver["received"]}
    assert len(delivered) > len(sender["sent"]) / 2, "set-up failed: the call does not work"
    return len(set(sender["sent"]) - delivered - set(sender["refused"]))


build_topology(
    shop_count=2,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    has_lte=False,
    connector_workers=1 if IS_CONTROL else 8,
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULE)
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster()

sockets.VOICE_INTERVAL_S = 0.001
near, far = (get_lan_address(1), 16001), (get_lan_address(2), 15001)
start_time = time.time() + 0.5
end_time = start_time + (UPGRADE_COUNT + 1) * UPGRADE_INTERVAL_S
get_near = fork_in_node("lan-1", sockets.exchange_voice, near, far, start_time, end_time)
get_far = fork_in_node("lan-2", sockets.exchange_voice, far, near, start_time + 0.2, end_time)
for index in range(1, UPGRADE_COUNT + 1):
    sleep_until(start_time + index * UPGRADE_INTERVAL_S)
    exit_status, output = upgrade_gateway("connector-1")
    assert exit_status == 0, output
ends = get_near(), get_far()
silent_counts = count_silent_losses(*ends), count_silent_losses(*ends[::-1])
report_verdict(
    not any(silent_counts),
    f"neither delivered nor refused, per direction: {silent_counts};"
    f" refused: {[len(end['refused']) for end in ends]}",
)
