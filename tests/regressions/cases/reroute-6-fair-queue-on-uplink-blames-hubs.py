"""A full uplink blames no hub, also if it has a queue per flow (FAIL-7, MON-1).

Trigger: during a download, an LTE downlink falls from 10 to 1 Mbit/s, and ten calls begin. Its
router has a queue for each remote address, as with fair queueing.
All hubs are idle and lose nothing.
Expected: the shop reports no hub as impaired.
Failure: only the active hub's path has the queue, so the shop finds each hub lossy in turn.
CONTROL=1 has one queue for all hubs.
"""

import re
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict, sleep_until
from harness.cluster import (
    HUB_NUMBERS,
    build_topology_with_uplinks,
    get_lan_address,
    launch_cluster_on_slow_links,
    start_call,
)
from harness.nodes import run_shell
from harness.sockets import VOICE_INTERVAL_S, open_socket, open_stream

RATE_KBIT, BUFFER_BYTES = 1000, get_option("BUFFER_BYTES", 300_000)
CALL_COUNT, DURATION_S = get_option("CALL_COUNT", 10), 35

build_topology_with_uplinks(
    [[("lte", 60, 20, False)]], hub_count=3, connector_count=1, has_etcd=False, connector_workers=1
)
run_shell(
    "net",
    "tc qdisc add dev s1u0 root handle 1: htb default 11; "
    "tc class add dev s1u0 parent 1: classid 1:1 htb rate 10mbit; nft add table ip q; "
    "nft 'add chain ip q f {type filter hook forward priority 0;}'",
)
queues = [1] if IS_CONTROL else HUB_NUMBERS
for hub in queues:
    run_shell(
        "net",
        f"tc class add dev s1u0 parent 1:1 classid 1:1{hub} htb rate {RATE_KBIT // 4}kbit "
        "ceil 10mbit quantum 1500; "
        f"tc qdisc add dev s1u0 parent 1:1{hub} bfifo limit {BUFFER_BYTES}; "
        f"nft add rule ip q f oifname s1u0 ip saddr 172.20.{hub}.1 meta priority set 1:1{hub}",
    )
launch_cluster_on_slow_links()
start_call(1, time.time() + 5 + DURATION_S)
open_stream("app", "lan-1", (get_lan_address(1), 7100), interval_s=0.01, write_size=65536)
time.sleep(5)
run_shell("net", f"tc class change dev s1u0 parent 1: classid 1:1 htb rate {RATE_KBIT}kbit")
for hub in queues:
    run_shell(
        "net",
        f"tc class change dev s1u0 parent 1:1 classid 1:1{hub} htb rate {RATE_KBIT // 4}kbit "
        f"ceil {RATE_KBIT}kbit quantum 1500",
    )
addresses = [(get_lan_address(1), 15100 + index) for index in range(CALL_COUNT)]
phones = [open_socket("lan-1", bind=address) for address in addresses]
server, start_time = open_socket("app"), time.time()
for number in range(round(DURATION_S / VOICE_INTERVAL_S)):
    for index, address in enumerate(addresses):
        sleep_until(start_time + (number + index / CALL_COUNT) * VOICE_INTERVAL_S)
        server.sendto(bytes(172), address)
log = Path(RUN_DIRECTORY, "shop-1.log").read_text()
findings = re.findall(r'the hub is impaired hub="(\S+)" impairment=(\w+)', log)
report_verdict(not findings, f"findings in {DURATION_S} s: {findings}")
