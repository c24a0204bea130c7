"""Gateways send packets singly through a network that drops segmentation offload's batches.

Trigger: the router between the gateways drops each packet that is longer than the MTU, which a
virtual link passes whole. A shop uploads and downloads without a limit. CONTROL=1 drops nothing.
Expected: from 8 s after the start, each direction has over 20 Mbit/s, and the shop, the hub and
the connector log the cause.
Failure: single packets saturate the hub's core. The direction that recovers second gets a limit at
its low rate, which grows slowly while the other direction keeps the core busy.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict
from harness.cluster import (
    build_topology,
    drop_packets,
    launch_cluster,
    list_gateways,
    start_transfers,
)

SETTLING_TIME_S, DURATION_S, MIN_MBIT = 8, 8, 20

build_topology(
    shop_count=1, hub_count=1, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
if not IS_CONTROL:
    drop_packets("meta l4proto udp meta length > 1500")
byte_counts = start_transfers(write_interval_s=get_option("WRITE_INTERVAL_S", 0.0))
time.sleep(SETTLING_TIME_S)
byte_counts.clear()
time.sleep(DURATION_S)
rates_mbit = [round(byte_counts[1, it] / 125e3 / DURATION_S, 1) for it in ("up", "down")]
logging_gateways = [
    gateway
    for gateway in list_gateways()
    if "sending packets singly" in Path(RUN_DIRECTORY, f"{gateway}.log").read_text()
]
report_verdict(
    min(rates_mbit) > MIN_MBIT and logging_gateways == ([] if IS_CONTROL else list_gateways()),
    f"Mbit/s up and down: {rates_mbit}; logged by {logging_gateways}",
)
