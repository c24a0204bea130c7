"""In an upgrade, datagrams are delivered or refused.

Trigger: a phone in a shop on a satellite link (600 ms, idle) sends SIP datagrams (routed), 50
per second. The shop is upgraded, and then the connector.
Expected: each datagram arrives, or draws an ICMP error.
Failure: some vanish in each upgrade. They wait for over 500 ms for the subflow's handshake
while the path is up, and the queue then drops them as if it were congested.
CONTROL=1 has no upgrade.
"""

import contextlib
import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    get_lan_address,
    launch_cluster_on_slow_links,
    upgrade_gateway,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import IP_RECVERR, open_socket, read_numbers, start_socket_thread, start_thread

SERVER, DATAGRAM_COUNT = (SERVER_ADDRESS, 5060), 800


def send_datagrams():
    for number in range(DATAGRAM_COUNT):
        for _ in range(100):  # A pending ICMP error fails one call.
            with contextlib.suppress(OSError):
                phone.sendto(struct.pack("I", number) + bytes(100), SERVER)
                break
        time.sleep(0.02)


build_topology_with_uplinks(
    [[("satellite", 600, 10, False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
launch_cluster_on_slow_links()
phone = open_socket("lan-1", bind=(get_lan_address(1), 5060))
server, delivered, refused = open_socket("app", bind=SERVER), set(), set()
phone.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
start_socket_thread(read_numbers, server, 0, delivered)
start_socket_thread(read_numbers, phone, socket.MSG_ERRQUEUE, refused)
sender = start_thread(send_datagrams)
time.sleep(2)
for gateway in [] if IS_CONTROL else ["shop-1", "connector-1"]:
    exit_status, output = upgrade_gateway(gateway)
    assert exit_status == 0, output
    time.sleep(4)
sender.join()
time.sleep(4)
assert DATAGRAM_COUNT - 1 in delivered, "set-up failed: the flow did not resume"
silent_count = DATAGRAM_COUNT - len(delivered | refused)
report_verdict(
    silent_count == 0,
    f"{silent_count} datagrams neither delivered nor refused, {len(refused)} refused",
)
