"""While a gateway is down, its kernel refuses up to 1,000 datagrams per second.

Trigger: 1. The shop is stopped with SIGTERM, and a camera sends 50 real-time datagrams of 3,000
bytes (IPv4 fragments). 2. The shop is started again and killed, and a phone sends 50 small SIP
datagrams, which are routed. Both send 25 per second.
Expected: 50 ICMP errors in each case.
Failure: none in the first case, and about 6 in the second.
CONTROL=1 swaps the two kinds of traffic.
"""

import contextlib
import signal
import socket
import time

from harness.case import BINARY, IS_CONTROL, report_verdict, wait_until
from harness.nodes import start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket

DATAGRAM_COUNT, IP_RECVERR = 50, 11
# The name, the port and the payload length.
FRAGMENTED, ROUTED = ("fragmented real-time", 15000, 3000), ("routed", 5060, 500)


def count_refusals(port, length):
    client, numbers = open_socket("lan"), set()
    client.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
    for number in range(DATAGRAM_COUNT + 50):
        if number < DATAGRAM_COUNT:
            client.sendto(bytes([number]) * length, (SERVER_ADDRESS, port))
        time.sleep(0.04)
        with contextlib.suppress(BlockingIOError):
            while True:
                numbers.add(client.recv(1, socket.MSG_ERRQUEUE | socket.MSG_DONTWAIT))
    return len(numbers)


def measure_outage(shop, stop_signal, traffic):
    shop.send_signal(stop_signal)
    shop.wait()
    time.sleep(0.5)
    name, port, length = traffic
    return f"{name} after {stop_signal.name}", count_refusals(port, length)


first, second = (ROUTED, FRAGMENTED) if IS_CONTROL else (FRAGMENTED, ROUTED)
build_single_shop()
gateways = start_single_shop()
wait_until_connected()
results = [measure_outage(gateways["shop-1"], signal.SIGTERM, first)]
shop = start_process("shop", BINARY, "shop", "--config", "d/shop-1/config.toml")
assert wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 15) is not None, (
    "set-up failed: no tunnel after the restart"
)
results.append(measure_outage(shop, signal.SIGKILL, second))
report_verdict(
    all(count == DATAGRAM_COUNT for _, count in results),
    "; ".join(f"{name}: {count} of {DATAGRAM_COUNT} refused" for name, count in results),
)
