"""Video and bulk keep moving when calls nearly fill a connector's worker (LOAD-1).

Trigger: the only connector has a CPU quota. Each of 8 shops has calls, two cameras and an upload.
CONTROL=1 leaves out the calls.
Expected: no stream stalls for over 3 s.
Failure: the minimum rates exceed what the calls leave. Seconds of packets queue at the connector,
their senders repeat them, and streams stall.
"""

import socket
import struct
import time

from harness.case import IS_CONTROL, get_option, report_verdict, sleep_until
from harness.cluster import SHOP_NUMBERS, build_topology, launch_cluster, limit_cpu
from harness.nodes import fork_in_node
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import (
    VOICE_INTERVAL_S,
    get_longest_stall,
    open_socket,
    open_stream,
    read_numbers,
    start_thread,
)

SHOP_COUNT, QUOTA_US = get_option("SHOP_COUNT", 8), get_option("QUOTA_US", 4000)
CALL_COUNT = 0 if IS_CONTROL else get_option("CALL_COUNT", 6)
VIDEO_PORT, BULK_PORT, VOICE_SERVER = 554, 9100, (SERVER_ADDRESS, 15001)
DURATION_S, MAX_STALL_S = 25, 3


def send_calls(shop, start_time):
    phones = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(CALL_COUNT)]
    for index in range(round(DURATION_S / VOICE_INTERVAL_S) * CALL_COUNT):
        sleep_until(start_time + index * VOICE_INTERVAL_S / CALL_COUNT)
        payload = struct.pack("I", index * SHOP_COUNT + shop).ljust(172)
        phones[index % CALL_COUNT].sendto(payload, VOICE_SERVER)


build_topology(
    SHOP_COUNT, 1, 1, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1
)
launch_cluster()
voice_server = open_socket("app", bind=VOICE_SERVER)
streams = [
    open_stream(f"lan-{shop}", "app", (SERVER_ADDRESS, port), interval_s=0.1, write_size=12_500)
    for shop in SHOP_NUMBERS
    for port in (VIDEO_PORT, VIDEO_PORT, BULK_PORT)
]
start_time, voice_numbers = time.time(), set()
start_thread(read_numbers, voice_server, 0, voice_numbers)
for shop in SHOP_NUMBERS:
    fork_in_node(f"lan-{shop}", send_calls, shop, start_time)
limit_cpu("connector-1", QUOTA_US)
time.sleep(DURATION_S)
stall_s = max(get_longest_stall(stream, start_time) for stream in streams)
sent_count = round(DURATION_S / VOICE_INTERVAL_S) * CALL_COUNT * SHOP_COUNT
report_verdict(
    stall_s <= MAX_STALL_S,
    f"the longest stall of a stream was {stall_s} s; {len(voice_numbers)} of {sent_count} voice"
    " datagrams arrived",
)
