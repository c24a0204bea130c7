"""Flows resume within 3 s of a hub's crash, also on the TCP fallback (B3, FAIL-1, FALL-2).

Trigger: a shop with an RTT of 300 ms is behind a firewall that blocks UDP, and silently expires
idle TCP connections (here after 20 s; usually 5 to 60 min). Its hub crashes during an upload.
CONTROL=1 keeps the firewall's default timeout of 5 days.
Expected: the upload stalls for at most 3 s.
Failure: nothing keeps the standby's connection for video and bulk alive, so it is always dead. The
shop first waits for its timeout, and then dials again.
"""

import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    drop_packets,
    kill_gateway,
    launch_cluster_on_slow_links,
    list_hubs,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, open_stream

IDLE_TIMEOUT_S, MAX_STALL_S = 20, 3

build_topology_with_uplinks(
    [[("lte", get_option("RTT_MS", 300), 10, False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
drop_packets(
    "iifname s1u0 meta l4proto udp",
    "iifname s1u0 ct state invalid",
    "oifname s1u0 ct state invalid",
)
run_shell("net", "sysctl -qw net.netfilter.nf_conntrack_tcp_loose=0")
if not IS_CONTROL:
    run_shell(
        "net", f"sysctl -qw net.netfilter.nf_conntrack_tcp_timeout_established={IDLE_TIMEOUT_S}"
    )
launch_cluster_on_slow_links()
upload = open_stream("lan-1", "app", (SERVER_ADDRESS, 9100), write_size=1000)
payments = open_stream("lan-1", "app", (SERVER_ADDRESS, 8583))
time.sleep(2 * IDLE_TIMEOUT_S)
hub, fault_time = list_hubs(1)[0], time.time()
kill_gateway(hub)
time.sleep(14)
stall_s = get_longest_stall(upload, fault_time)
report_verdict(
    stall_s <= MAX_STALL_S,
    f"the upload stalled for {stall_s} s, payments for {get_longest_stall(payments, fault_time)} s",
)
