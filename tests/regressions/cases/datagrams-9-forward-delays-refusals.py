"""An undelivered datagram draws an ICMP error within 2 s.

Trigger: a shop has a UDP [[forward]] for DNS, which is not real-time. A call and DNS queries
run while the uplink loses everything for 5 s.
Expected: each undelivered datagram of the call is refused within 2 s.
Failure: the call's datagrams that were in flight are refused after 2.8 s. They wait behind the
forward's datagrams, which are refused as late.
CONTROL=1 sends no DNS queries.
"""

import contextlib
import select
import socket
import struct
import threading
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

SERVER, FORWARD, IP_RECVERR, MAX_REFUSAL_DELAY = (
    (SERVER_ADDRESS, 15000),
    ("10.128.0.1", 5353),
    11,
    2,
)


def send_datagrams(sender, destination, interval):
    """Each payload is the time of its sending."""
    while not is_stopped.wait(interval):
        with contextlib.suppress(OSError):
            sender.sendto(struct.pack("d", time.monotonic()), destination)


def record_refusal_delays(sender, delays):
    poller = select.poll()
    poller.register(sender, select.POLLERR)
    while poller.poll():
        with contextlib.suppress(BlockingIOError):
            quote = sender.recv(100, socket.MSG_ERRQUEUE | socket.MSG_DONTWAIT)
            delays.append(time.monotonic() - struct.unpack_from("d", quote)[0])


def start_flow(destination, interval):
    """Returns the list to which the delay of each refusal is appended."""
    sender, delays = open_socket("lan"), []
    sender.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
    start_socket_thread(send_datagrams, sender, destination, interval)
    start_socket_thread(record_refusal_delays, sender, delays)
    return delays


build_single_shop(
    "--hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 --uplink fiber=wan0 "
    f"--forward udp/10.128.0.1:5353={SERVER_ADDRESS}:53"
)
start_single_shop()
wait_until_connected()
receivers, is_stopped = (
    [
        open_socket("app", bind=SERVER),
        open_socket("app", bind=(SERVER_ADDRESS, 53)),
    ],
    threading.Event(),
)
call_delays = start_flow(SERVER, 0.02)
query_delays = [] if IS_CONTROL else start_flow(FORWARD, 0.02)
time.sleep(2)
run_shell(
    "net",
    "nft 'add table ip outage; add chain ip outage forward { type filter hook forward priority 0;"
    " }; add rule ip outage forward iifname shop0 drop; add rule ip outage forward oifname shop0"
    " drop'",
)
time.sleep(5)
is_stopped.set()
assert call_delays, "set-up failed: the outage caused no refusal"
late_count = sum(delay > MAX_REFUSAL_DELAY for delay in call_delays)
report_verdict(
    max(call_delays + query_delays) <= MAX_REFUSAL_DELAY,
    f"{late_count} of the call's refusals took over 2 s, the slowest {max(call_delays):.2f} s; "
    f"the forward's slowest took {max(query_delays, default=0):.2f} s",
)
