"""Bulk yields to calls behind a policer that has no queue.

Trigger: a policer limits the connector's host to 6,000 packets a second in both directions
together, as a cloud's allowance does. Three shops on 20 Mbit/s each have a call, an upload and a
download. CONTROL=1 has no policer.
Expected: from 8 s after the start, calls lose at most 2%, bulk keeps half of what the policer
passes, and a log names the cause.
Failure: bulk keeps its rate, and calls lose about 15%.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology,
    drop_packets,
    launch_cluster,
    start_call,
    start_transfers,
)
from harness.nodes import run_shell

PACKET_RATE, SETTLING_TIME_S, CALL_DURATION_S, MAX_LOSS = 6000, 8, 17, 0.02
MIN_BULK_MBIT = PACKET_RATE * 1300 / 125e3 / 2
GATEWAYS = "hub-1", "hub-2", "connector-1"

build_topology(
    shop_count=3, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, connector_workers=1
)
# The policer then gets single packets, as from a wire.
for gateway in GATEWAYS:
    run_shell(gateway, "ip link set eth0 gso_max_segs 1")
if not IS_CONTROL:
    drop_packets(
        "ip saddr 172.20.0.0/15 ip daddr 172.20.0.0/15"
        f" limit rate over {PACKET_RATE}/second burst {PACKET_RATE // 20} packets"
    )
launch_cluster()
byte_counts = start_transfers()
time.sleep(SETTLING_TIME_S)
calls = [start_call(shop, time.time() + CALL_DURATION_S) for shop in SHOP_NUMBERS]
byte_counts.clear()
time.sleep(CALL_DURATION_S)
bulk_mbit = sum(byte_counts.values()) / 125e3 / CALL_DURATION_S
records = [record for get_records in calls for record in get_records()]
loss = 1 - sum(len(it["delivered"]) for it in records) / sum(len(it["sent"]) for it in records)
is_logged = any("a policer" in Path(RUN_DIRECTORY, f"{it}.log").read_text() for it in GATEWAYS)
report_verdict(
    loss <= MAX_LOSS and bulk_mbit >= MIN_BULK_MBIT and is_logged != IS_CONTROL,
    f"calls lose {loss:.1%}; bulk has {bulk_mbit:.1f} Mbit/s; logged: {is_logged}",
)
