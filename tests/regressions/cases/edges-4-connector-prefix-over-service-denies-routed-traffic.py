"""Traffic from a shop to a service passes, whatever the connector's `prefixes` cover.

Trigger: that of rules-4. The connector's `[intercept] prefixes` is 10.0.0.0/8, to guard all
present and future shops, and the service, 10.0.0.0/16, lies within it. A device sends a DNS query,
and the server connects to a closed port of the device.
Expected: the query is answered, and the connect() gets ECONNREFUSED.
Failure: all routed packets for the service, and the resets of refused connections, return into
the TUN device. Payments pass, so nothing reports the fault.
CONTROL=1 uses 10.128.0.0/9, which covers only the shops.
"""

import socket

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_socket_thread

DNS_ENDPOINT, CLOSED_PORT = (SERVER_ADDRESS, 53), 9101


def answer_queries(server):
    while True:
        server.sendto(*server.recvfrom(999))


build_single_shop()
prefix = "10.128.0.0/9" if IS_CONTROL else "10.0.0.0/8"
edit_config("connector-1", "prefixes = []", f'prefixes = ["{prefix}"]')
start_single_shop()
wait_until_connected()
start_socket_thread(answer_queries, open_socket("app", bind=DNS_ENDPOINT))

is_answered = any(is_echoed("lan", DNS_ENDPOINT, socket.SOCK_DGRAM) for _ in range(3))
try:
    open_socket("app", socket.SOCK_STREAM, timeout=5).connect((LAN_ADDRESS, CLOSED_PORT))
    connect_result = "connected"
except OSError as error:
    connect_result = get_error_name(error)
report_verdict(
    is_answered and connect_result == "ECONNREFUSED",
    f"DNS is answered: {is_answered}; connect() to a closed port of the device: {connect_result}",
)
