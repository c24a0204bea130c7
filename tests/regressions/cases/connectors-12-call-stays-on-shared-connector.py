"""A call never leaves a silent connector that is also the only connector of another service.

Trigger: the call's service has two connectors. A second service, which the shop may use but
does not, has only the call's connector. That connector freezes, and the router's route moves to
the other one. CONTROL=1 gives the second service both connectors.
Expected: after 1 s of silence the call moves to the other connector, with the same addresses
and ports.
Failure: the shop refuses every datagram of the phone for as long as the connector is silent (up
to 15 minutes).
"""

import atexit
import itertools
import json
import signal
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
    PROCESS_IDS,
    build_topology,
    get_lan_address,
    get_published_metric,
    kill_gateway,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
    signal_gateway,
)
from harness.nodes import fork_in_node
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import exchange_voice, is_echoed

FAULT_SECONDS, LIMIT_SECONDS = get_option("FAULT_SECONDS", 40), 3


def measure_longest_gap(sender, receiver):
    send_times = [sent_at for _, sent_at, _ in receiver["received"]] + [
        max(sender["sent"].values())
    ]
    return max(later - earlier for earlier, later in itertools.pairwise(send_times))


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
assert wait_until(lambda: sorted(map(get_published_metric, (1, 2))) == [10, 20], 15) is not None
first, second = sorted((1, 2), key=get_published_metric)
route_to_connectors([first])
pool = json.dumps(
    [f"connector-{connector}" for connector in ((first, second) if IS_CONTROL else (first,))]
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
    file.write(f'\n[[service]]\nname = "stock"\nconnectors = {pool}\nprefixes = ["10.9.0.0/16"]\n')
assert run_operator_command("policy push policy.toml")[0] == 0
phone, server = (get_lan_address(1), 16000), (SERVER_ADDRESS, 15000)
started_at = time.time() + 2
frozen_at = started_at + 2
get_phone_record = fork_in_node(
    "lan-1", exchange_voice, phone, server, started_at, frozen_at + FAULT_SECONDS
)
get_server_record = fork_in_node(
    "app", exchange_voice, server, phone, started_at + 0.1, frozen_at + FAULT_SECONDS
)
sleep_until(frozen_at)
signal_gateway(f"connector-{first}", signal.SIGSTOP)
route_to_connectors([second])
phone_record, server_record = get_phone_record(), get_server_record()
assert is_echoed("lan-1", (SERVER_ADDRESS, 8590), timeout=3), (
    "set-up failed: the second connector does not work"
)
upstream_gap, downstream_gap = (
    measure_longest_gap(phone_record, server_record),
    measure_longest_gap(server_record, phone_record),
)
report_verdict(
    max(upstream_gap, downstream_gap) < LIMIT_SECONDS,
    f"in a freeze of {FAULT_SECONDS} s the call's gap was {upstream_gap:.1f} s from the shop and"
    f" {downstream_gap:.1f} s toward it",
)
