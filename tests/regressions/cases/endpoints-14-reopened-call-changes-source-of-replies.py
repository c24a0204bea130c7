"""A call keeps its addresses when its flow is opened again (RT-8, RT-9, POL-6).

Trigger: the shop has preserve_source = false. A phone opens a real-time flow and sends every 0.5 s,
and the server replies every 20 ms. The connector drains beside another that works. With
FAULT=connector, the only connector restarts instead.
Expected: the replies still come from the address and port to which the phone sends.
Failure: a reply opens the new flow, so the shop sends it from a socket of its own. A connected
socket gets none of the later replies.
CONTROL=1 has the same fault, and preserve_source = true.
"""

import collections
import contextlib
import signal
import time

from harness.case import IS_CONTROL, get_option, report_verdict
from harness.cluster import (
    build_topology,
    find_preferred_connector,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
    signal_gateway,
)
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import open_socket, start_socket_thread

FAULT, SERVER, CALL_COUNT = get_option("FAULT", "drain"), SERVER_ADDRESS, 4
arrivals = []


def send_periodically(sender, destination, interval_s):
    while True:
        with contextlib.suppress(OSError):
            sender.sendto(b"voice", destination)
        time.sleep(interval_s)


def send_replies(server):
    send_periodically(server, server.recvfrom(99)[1], 0.02)


def record_arrivals(phone, expected_source):
    while True:
        source = phone.recvfrom(99)[1]
        arrivals.append("from the server" if source == expected_source else f"from {source[0]}")


def count_replies():
    arrivals.clear()
    time.sleep(2)
    return dict(collections.Counter(list(arrivals)))


build_topology(
    shop_count=1,
    hub_count=2,
    connector_count=2 if FAULT == "drain" else 1,
    has_etcd=False,
    has_lte=False,
)
if not IS_CONTROL:
    edit_config("shop-1", "preserve_source = true", "preserve_source = false")
launch_cluster()
for endpoint in ((SERVER, 15000 + index) for index in range(CALL_COUNT)):
    phone = open_socket("lan-1", bind=("0.0.0.0", 0))
    start_socket_thread(send_replies, open_socket("app", bind=endpoint))
    start_socket_thread(send_periodically, phone, endpoint, get_option("INTERVAL_S", 0.5))
    start_socket_thread(record_arrivals, phone, endpoint)
    time.sleep(0.12)
assert list(count_replies()) == ["from the server"], "set-up failed: no replies before the fault"
if FAULT == "drain":
    number = find_preferred_connector(1)
    route_to_connectors([3 - number])
    signal_gateway(f"connector-{number}", signal.SIGTERM)
else:
    kill_gateway("connector-1")
    launch_gateway("connector-1")
time.sleep(10)
counts = count_replies()
report_verdict(list(counts) == ["from the server"], f"replies in 2 s, 10 s afterwards: {counts}")
