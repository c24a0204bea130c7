"""Each datagram is delivered or refused, also while a drained connector exits.

Trigger: a server sends SIP datagrams (routed) to a phone, 250 per second, through a connector of a
pool. That connector is drained and started again, DRAIN_COUNT times.
Expected: each datagram arrives, or draws an ICMP error.
Failure: those that reach the connector in its last moments vanish.
CONTROL=1 drains nothing.
"""

import contextlib
import socket
import struct
import threading
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import (
    build_topology,
    find_preferred_connector,
    get_lan_address,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
    run_operator_command,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import IP_RECVERR, open_socket, read_numbers, start_socket_thread, start_thread

PHONE, DRAIN_COUNT = (get_lan_address(1), get_option("PORT", 5060)), get_option("DRAIN_COUNT", 4)
send_times, exit_times, is_stopping = [], [], threading.Event()


def send_datagrams():
    while not is_stopping.wait(0.004):
        for _ in range(100):  # A pending ICMP error fails one call.
            with contextlib.suppress(OSError):
                server.sendto(struct.pack("I", len(send_times)) + bytes(100), PHONE)
                send_times.append(time.time())
                break


build_topology(shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False)
launch_cluster()
preferred = find_preferred_connector(1)
connector = f"connector-{preferred}"
route_to_connectors([3 - preferred if get_option("PASSED", 0) else preferred])
phone = open_socket("lan-1", bind=PHONE)
server, delivered, refused = open_socket("app", bind=(SERVER_ADDRESS, PHONE[1])), set(), set()
server.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
start_socket_thread(read_numbers, phone, 0, delivered)
start_socket_thread(read_numbers, server, socket.MSG_ERRQUEUE, refused)
sender = start_thread(send_datagrams)
for _ in range(0 if IS_CONTROL else DRAIN_COUNT):
    time.sleep(3)
    assert run_operator_command(f"drain --config {connector}/config.toml", connector)[0] == 0
    exit_times.append(time.time())
    time.sleep(0.5)
    launch_gateway(connector)
time.sleep(3)
is_stopping.set()
sender.join()
time.sleep(3)
assert len(send_times) - 1 in delivered, "set-up failed: the flow did not resume"
silent = sorted(set(range(len(send_times))) - delivered - refused)
offsets = [round(min((send_times[it] - at for at in exit_times), key=abs), 3) for it in silent]
report_verdict(
    not silent,
    f"{len(silent)} datagrams neither delivered nor refused, {len(refused)} refused;"
    f" seconds after the nearest exit: {offsets[:40]}",
)
