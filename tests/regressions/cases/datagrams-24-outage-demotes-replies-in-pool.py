"""The replies of a real-time flow stay real-time, whichever connector of a pool receives them.

Trigger: a phone opens a call with DSCP 46, and the server answers unmarked (default policy).
The data centre's route leads to the connector that does not own the call. The shop's uplink
fails for 3 s. Six seconds after it has returned, the shop's process is paused for 0.6 s.
Expected: the answers of the pause are dropped.
Failure: they arrive up to 600 ms old. Since the outage, the other connector routes them as
bulk, and never passes them to the owner again.
CONTROL=1 leaves the outage out.
"""

import contextlib
import signal
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology,
    get_lan_address,
    get_status,
    launch_cluster,
    route_to_connectors,
    signal_gateway,
)
from harness.nodes import set_node_cut
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, record_ages, start_socket_thread

PHONE, SERVER, VOICE_DSCP, SO_TIMESTAMPNS = (
    (get_lan_address(1), 6000),
    (SERVER_ADDRESS, 6002),
    46,
    35,
)
# Far above 150 ms, so that a pause of the test's own sender cannot fail the test.
MAX_AGE = 0.4


def send_datagrams(sender, destination):
    while True:
        with contextlib.suppress(OSError):
            sender.sendto(struct.pack("d", time.time()) + bytes(164), destination)
        time.sleep(0.02)


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, connector_workers=1
)
launch_cluster()
owner = get_status("shop-1")["workers"][0]["sessions"][0]["peer"]
route_to_connectors([2 if owner == "connector-1" else 1])
phone, server, ages = open_socket("lan-1", bind=PHONE), open_socket("app", bind=SERVER), []
phone.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VOICE_DSCP << 2)
phone.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
start_socket_thread(record_ages, phone, ages)
start_socket_thread(send_datagrams, phone, SERVER)
server.recv(200)
start_socket_thread(send_datagrams, server, PHONE)
time.sleep(2)
if not IS_CONTROL:
    set_node_cut("shop-1", "wan0")
    time.sleep(3)
    set_node_cut("shop-1", False)
time.sleep(6)
ages.clear()
signal_gateway("shop-1", signal.SIGSTOP)
time.sleep(0.6)
signal_gateway("shop-1", signal.SIGCONT)
time.sleep(2)
assert ages, "set-up failed: the answers do not arrive"
late_count = sum(age > MAX_AGE for age in ages)
report_verdict(
    late_count == 0,
    f"{late_count} answers older than {MAX_AGE * 1000:.0f} ms, the oldest"
    f" {max(ages) * 1000:.0f} ms",
)
