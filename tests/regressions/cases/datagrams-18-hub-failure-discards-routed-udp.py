"""While a hub fails, sends are refused, never silently discarded.

Trigger: a phone sends SIP datagrams (voice class, routed), 100 per second, and the shop's
active hub is killed.
Expected: each datagram arrives, or draws an ICMP error.
Failure: those that the shop sends between the hub's death and its own change of hub vanish
without a trace. Only real-time datagrams and TCP are copied through the standby hub or sent
again.
CONTROL=1 kills the standby hub instead.
"""

import contextlib
import json
import re
import signal
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology,
    get_active_hub,
    get_lan_address,
    get_status,
    launch_cluster,
    signal_gateway,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, read_numbers, start_socket_thread

SERVER, DATAGRAM_COUNT, IP_RECVERR = (SERVER_ADDRESS, 5060), 400, 11


def count_routed_drops():
    return sum(
        map(int, re.findall(r'"routed_packets_dropped": (\d+)', json.dumps(get_status("shop-1"))))
    )


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, connector_workers=1
)
launch_cluster()
phone, server, delivered, refused = (
    open_socket("lan-1", bind=(get_lan_address(1), 5060)),
    open_socket("app", bind=SERVER),
    set(),
    set(),
)
phone.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
start_socket_thread(read_numbers, server, 0, delivered)
start_socket_thread(read_numbers, phone, socket.MSG_ERRQUEUE, refused)
active_hub = get_active_hub("shop-1")
(standby_hub,) = {"hub-1", "hub-2"} - {active_hub}
for number in range(DATAGRAM_COUNT):
    if number == DATAGRAM_COUNT // 4:
        signal_gateway(standby_hub if IS_CONTROL else active_hub, signal.SIGKILL)
    for _ in range(100):  # A pending ICMP error fails one call.
        with contextlib.suppress(OSError):
            phone.sendto(struct.pack("I", number) + bytes(500), SERVER)
            break
    time.sleep(0.01)
time.sleep(3)
assert DATAGRAM_COUNT - 1 in delivered, "set-up failed: the flow did not resume"
silent_count, drop_count = DATAGRAM_COUNT - len(delivered | refused), count_routed_drops()
report_verdict(
    silent_count == 0,
    f"{silent_count} datagrams neither delivered nor refused, {drop_count} counted as dropped",
)
