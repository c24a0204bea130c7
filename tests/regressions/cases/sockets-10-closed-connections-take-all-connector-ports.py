"""No device can take what other shops' payments need (LOAD-5).

Trigger: two shops have a TCP [[forward]] to the payment server. A device in one of them makes
short requests, one after another per thread, and closes each connection. Each leaves an ephemeral
port of the connector in TIME_WAIT for 60 s. To save time, that host has PORT_COUNT ephemeral ports
instead of Linux's 28,232. CONTROL=1 makes a quarter as many requests.
Expected: the other shop's payments are answered. So are the device's, if the server has timestamps.
Failure: each is reset, although the device has no open connection.
"""

import socket
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict
from harness.cluster import build_topology, launch_cluster
from harness.nodes import run_shell
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import is_echoed, open_socket, start_socket_thread

PORT_COUNT, PAYMENT_COUNT = get_option("PORT_COUNT", 2000), 10
FORWARD = '\n[[forward]]\ntransport = "tcp"\nlisten = "{}:{}"\ndestination = "{}:{}"\n'


def get_forward_endpoint(shop):
    return f"10.128.{shop - 1}.1", 8583


def make_payment(shop):
    return is_echoed(f"lan-{shop}", get_forward_endpoint(shop), timeout=3)


def answer_payment(connection):
    with connection:
        while data := connection.recv(999):
            connection.sendall(data)


def accept_payments(listener):
    while True:
        start_socket_thread(answer_payment, listener.accept()[0])


build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
for shop in 1, 2:
    with Path(RUN_DIRECTORY, f"d/shop-{shop}/config.toml").open("a") as file:
        file.write(FORWARD.format(*get_forward_endpoint(shop), *PAYMENT_ENDPOINT))
run_shell("connector-1", f"sysctl -qw net.ipv4.ip_local_port_range='32768 {32767 + PORT_COUNT}'")
run_shell("lan-1", "sysctl -qw net.ipv4.ip_local_port_range='10000 65000'")
HAS_TIMESTAMPS = get_option("HAS_TIMESTAMPS", 1)
run_shell("app", f"sysctl -qw net.ipv4.tcp_timestamps={HAS_TIMESTAMPS}")
launch_cluster()
server = open_socket("app", socket.SOCK_STREAM, PAYMENT_ENDPOINT)
server.listen(99)
start_socket_thread(accept_payments, server)
assert make_payment(2), "set-up failed: no payment"

request_count, started_at = PORT_COUNT // 4 if IS_CONTROL else PORT_COUNT + 100, time.monotonic()
with ThreadPoolExecutor(8) as executor:
    device_count = sum(executor.map(make_payment, [1] * request_count))
duration_s = time.monotonic() - started_at
time.sleep(1)
answered_count = sum(make_payment(2) for _ in range(PAYMENT_COUNT))
report_verdict(
    answered_count == PAYMENT_COUNT
    and (device_count > PORT_COUNT or IS_CONTROL or not HAS_TIMESTAMPS),
    f"{answered_count} of {PAYMENT_COUNT} payments of the other shop are answered, after the"
    f" device's {device_count} in {duration_s:.0f} s",
)
