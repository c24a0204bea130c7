"""The shop's host masquerades the LAN, and UDP flows with fixed ports start before the gateway's
first start.

Expected: once the gateway runs, they are answered like new flows. Failure: the real-time flow
gets no answer. The kernel ends a masqueraded flow's translation in some runs, so one flow has a
static one.
With CONTROL=1, the host does not masquerade.
"""

import contextlib
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

PORTS = {"RTP": 16384, "SIP": 5060, "routed UDP": 4500, "RTP with static NAT": 16400}
MIN_SHARE, MIN_SENT_COUNT = 0.92, 495


def start_udp_echo(port):
    def echo_datagrams(server):
        while True:
            server.sendto(*server.recvfrom(2000))

    start_socket_thread(echo_datagrams, open_socket("app", bind=(SERVER_ADDRESS, port)))


def start_flow(source_port, port):
    """Sends 50 datagrams a second. The returned lists fill with send times and arrival times."""
    client, send_times, arrival_times = open_socket("lan", bind=(LAN_ADDRESS, source_port)), [], []

    def send_datagrams():
        first_time = time.monotonic()
        while True:
            send_times.append(time.monotonic())
            with contextlib.suppress(OSError):
                client.sendto(bytes(172), (SERVER_ADDRESS, port))
            time.sleep(max(0, first_time + 0.02 * len(send_times) - time.monotonic()))

    def receive_answers():
        while True:
            if client.recvfrom(2000)[1] == (SERVER_ADDRESS, port):
                arrival_times.append(time.monotonic())

    start_socket_thread(send_datagrams), start_socket_thread(receive_answers)
    return send_times, arrival_times


def compute_answered_share(send_times, arrival_times):
    sent_count, answered_count = (
        sum(time_s > start_time for time_s in times) for times in (send_times, arrival_times)
    )
    return round(answered_count / max(sent_count, MIN_SENT_COUNT), 2)


build_single_shop()
if not IS_CONTROL:
    run_shell(
        "shop",
        "nft 'add table ip nat; add chain ip nat postrouting { type nat hook postrouting priority"
        " srcnat; }; add rule ip nat postrouting oifname wan0 udp dport 16400 snat to 172.22.0.2;"
        " add rule ip nat postrouting oifname wan0 masquerade'",
    )
for port in PORTS.values():
    start_udp_echo(port)
old_flows = {name: start_flow(port, port) for name, port in PORTS.items()}
time.sleep(2)
start_single_shop()
wait_until_connected()
new_flows = {name: start_flow(port + 2, port) for name, port in PORTS.items()}
time.sleep(5)
start_time = time.monotonic()
time.sleep(10)
old_shares, new_shares = (
    {name: compute_answered_share(*times) for name, times in flows.items()}
    for flows in (old_flows, new_flows)
)
print(f"control, flows that start after the gateway: {new_shares}")
assert min(new_shares.values()) >= MIN_SHARE, "set-up failed: new flows are not answered"
report_verdict(
    min(old_shares.values()) >= MIN_SHARE,
    "answered share of 10 s of the flows that start before the gateway: expected at least"
    f" {MIN_SHARE} each, got {old_shares}",
)
