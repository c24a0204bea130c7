"""A connector that hears the hubs but cannot send to them blocks all traffic toward its shops for
30 s.

Trigger: a pool of two connectors. The packets from the shop's first connector to both hubs are
dropped; the other direction and the path between the connectors work. CONTROL=1 drops both
directions. The router keeps its route to the first connector, as a static route or ECMP does.
For new TCP connections the result is the same with a route to the second connector
(ROUTE=second), which is what BGP gives.
Expected: the call moves to the second connector after about 1 s of silence, and the data
centre's new connections open through the second connector.
Failure: the shop moves, but the first connector keeps every packet for the shop until the shop
drops the session after 30 s. It refuses the call's datagrams, and holds the SYNs.
"""

import atexit
import itertools
import re
import time

from harness.case import IS_CONTROL, get_option, report_verdict, sleep_until, wait_until
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    get_lan_address,
    kill_gateway,
    launch_cluster,
    route_to_connectors,
)
from harness.nodes import fork_in_node, run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import exchange_voice, is_echoed, start_echo_server

ROUTE = get_option("ROUTE", "first")
FAULT_SECONDS, LIMIT_SECONDS = 20, 4


def get_published_metric(connector):
    return int(
        re.search(
            r"metric (\d+)", run_shell(f"connector-{connector}", "ip route show table 28265")
        )[1]
    )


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
assert wait_until(lambda: sorted(map(get_published_metric, (1, 2))) == [10, 20], 10) is not None
first, second = sorted((1, 2), key=get_published_metric)
route_to_connectors([first if ROUTE == "first" else second])
device_service, phone, server = (
    (get_lan_address(1), 2222),
    (get_lan_address(1), 16000),
    (SERVER_ADDRESS, 15000),
)
started_at = time.time() + 0.5
cut_at = started_at + 3
get_phone_record = fork_in_node(
    "lan-1", exchange_voice, phone, server, started_at, cut_at + FAULT_SECONDS
)
get_server_record = fork_in_node(
    "app", exchange_voice, server, phone, started_at + 0.1, cut_at + FAULT_SECONDS
)
start_echo_server("lan-1", device_service)
assert is_echoed("app", device_service), "set-up failed: no connection from the data centre"
sleep_until(cut_at)
run_shell("net", f"ip rule add from 172.21.{first}.1 to 172.20.0.0/16 blackhole")
if IS_CONTROL:
    run_shell("net", f"ip rule add from 172.20.0.0/16 to 172.21.{first}.1 blackhole")
sleep_until(cut_at + LIMIT_SECONDS)
results = []
while time.time() < cut_at + FAULT_SECONDS - 2:
    results.append(is_echoed("app", device_service, timeout=2))
    time.sleep(0.5)
phone_record, server_record = get_phone_record(), get_server_record()
upstream_gap, downstream_gap = (
    measure_longest_gap(phone_record, server_record),
    measure_longest_gap(server_record, phone_record),
)
report_verdict(
    max(upstream_gap, downstream_gap) < LIMIT_SECONDS and all(results),
    f"in a fault of {FAULT_SECONDS} s the call's gap was {upstream_gap:.1f} s from the shop and"
    f" {downstream_gap:.1f} s toward it; {results.count(False)} of {len(results)} connections from"
    " the data centre failed",
)
