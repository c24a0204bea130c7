"""A datagram that is lost between two connectors draws an ICMP error (POOL-3, RT-4).

Trigger: the data centre routes a shop to the connector that it does not prefer, and 1.5% of the
packets between the connectors are lost. A server sends routed datagrams of 4,000 bytes.
Expected: each arrives, or draws an ICMP error.
Failure: only a first fragment needs a receipt, so the loss of a later one is silent.
CONTROL=1 has the same loss, and datagrams of 1,000 bytes.
"""

import socket
import struct
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology,
    drop_packets,
    find_preferred_connector,
    get_lan_address,
    launch_cluster,
    route_to_connectors,
)
from harness.nodes import run_shell
from harness.sockets import (
    IP_RECVERR,
    open_socket,
    read_numbers,
    send_despite_errors,
    start_thread,
)

IP_MTU_DISCOVER = 10
PHONE, MESSAGE_COUNT, MESSAGE_LENGTH = (get_lan_address(1), 5060), 600, 1000 if IS_CONTROL else 4000

build_topology(shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False)
for number in 1, 2:
    # A veth pair would carry a whole GSO batch as one packet.
    run_shell(f"connector-{number}", "ip link set eth0 gso_max_segs 1")
launch_cluster()
route_to_connectors([3 - find_preferred_connector(1)])
server, received, refused = open_socket("app"), set(), set()
server.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
server.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, 0)
start_thread(read_numbers, open_socket("lan-1", bind=PHONE), 0, received)
start_thread(read_numbers, server, socket.MSG_ERRQUEUE, refused)
drop_packets("ip saddr 172.21.0.0/16 ip daddr 172.21.0.0/16 numgen random mod 1000 lt 15")
for number in range(MESSAGE_COUNT):
    send_despite_errors(server, struct.pack("I", number).ljust(MESSAGE_LENGTH), PHONE)
    time.sleep(0.02)
time.sleep(4)
assert len(received) > MESSAGE_COUNT / 2, "set-up failed: no messages"
silent_count = MESSAGE_COUNT - len(received | refused)
report_verdict(
    silent_count == 0,
    f"{MESSAGE_COUNT - len(received)} of {MESSAGE_COUNT} messages lost, {silent_count} silently",
)
