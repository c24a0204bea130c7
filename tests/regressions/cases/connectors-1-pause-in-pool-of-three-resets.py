"""A short fault of one connector in a pool of three resets its live TCP connections.

Trigger: the router sends a shop's packets to the shop's second connector (a static route or
ECMP), which passes them to the first connector, the owner. The owner is paused for 0.3 s
(FAULT=pause, the default), or the direct path from the second connector to the owner is blocked
(FAULT=partition), or the owner is upgraded (FAULT=upgrade). CONTROL=1
leaves the fault out.
Expected: the connection stalls and continues. A TCP packet with no socket draws a reset only
while all connectors are reachable, and the flows of a silent connector are reset only after 30
s.
Failure: the second connector skips the owner and passes the server's packet to the third
connector, which still counts the owner as reachable and answers with a reset.
"""

import atexit
import random
import re
import signal
import socket
import time

from harness.case import IS_CONTROL, get_error_name, get_option, report_verdict, wait_until
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    kill_gateway,
    launch_cluster,
    route_to_connectors,
    signal_gateway,
    upgrade_gateway,
)
from harness.nodes import run_shell
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import open_socket, start_thread

FAULT, PAUSE_SECONDS = get_option("FAULT", "pause"), get_option("PAUSE", 0.3)
ROUND_COUNT, SEND_INTERVAL = 5, 0.001 if FAULT == "upgrade" else 0.01


def get_published_metric(connector):
    return int(
        re.search(
            r"metric (\d+)", run_shell(f"connector-{connector}", "ip route show table 28265")
        )[1]
    )


def send_messages(listener, errors):
    connection = listener.accept()[0]
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    try:
        while True:
            connection.sendall(bytes(100))
            time.sleep(SEND_INTERVAL)
    except OSError as error:
        errors["server"] = get_error_name(error)


def receive_messages(connection, errors):
    try:
        while connection.recv(65536):
            pass
        errors["client"] = "EOF"
    except OSError as error:
        errors["client"] = get_error_name(error)


def inject_fault():
    if FAULT == "pause":
        signal_gateway(f"connector-{first}", signal.SIGSTOP)
        time.sleep(PAUSE_SECONDS)
        signal_gateway(f"connector-{first}", signal.SIGCONT)
    elif FAULT == "upgrade":
        assert upgrade_gateway(f"connector-{first}")[0] == 0
    else:
        rule = f"from 172.21.{second}.1 to 172.21.{first}.1 blackhole"
        run_shell("net", f"ip rule add {rule}; sleep 2; ip rule del {rule}")


build_topology(
    shop_count=1, hub_count=2, connector_count=3, has_etcd=False, has_lte=False, has_delay=False
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
assert (
    wait_until(lambda: sorted(map(get_published_metric, (1, 2, 3))) == [10, 20, 30], 10) is not None
)
first, second, third = sorted((1, 2, 3), key=get_published_metric)
route_to_connectors([second])
listener = open_socket("app", socket.SOCK_STREAM, PAYMENT_ENDPOINT)
listener.listen()
reset_count = 0
for _ in range(ROUND_COUNT):
    errors = {}
    start_thread(send_messages, listener, errors)
    client = open_socket("lan-1", socket.SOCK_STREAM)
    client.connect(PAYMENT_ENDPOINT)
    start_thread(receive_messages, client, errors)
    time.sleep(1 + random.random())
    if not IS_CONTROL:
        inject_fault()
    time.sleep(3)
    print("errors:", errors)
    reset_count += bool(errors)
report_verdict(reset_count == 0, f"{reset_count} of {ROUND_COUNT} live connections were reset")
