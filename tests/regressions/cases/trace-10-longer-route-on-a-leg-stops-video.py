"""A leg with spare capacity limits nothing (LOAD-1, LOAD-3, RT-7).

Trigger: two shops send 4.6 Mbit/s of real-time video and 3.2 Mbit/s of bulk over a leg of
100 Mbit/s. A route change raises that leg's RTT from 2 to 30 ms.
CONTROL=1 gives the new route 2 ms too.
Expected: docs/overload.md allows a slowdown of one to two seconds. From 10 s after the change, 95%
of the video must arrive.
Failure: the hub takes the delay for a queue, and keeps both limits at their minimum. No frame of
the video arrives.
"""

import socket
import struct
import time

from harness.case import IS_CONTROL, get_option, report_verdict, sleep_until, wait_until
from harness.cluster import SHOP_NUMBERS, build_topology_with_uplinks, launch_cluster, start_call
from harness.nodes import NAMESPACE_PATHS, build_delay_line, run_shell, start_process
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import (
    open_socket,
    open_stream,
    read_numbers,
    start_socket_thread,
    start_thread,
)

HUB_ADDRESS, CONNECTOR_ADDRESS = "172.20.1.1", "172.21.1.1"
DSCP_AF41, FRAMES_PER_S, DATAGRAMS_PER_FRAME = 34, 30, 8
CHANGE_S, OBSERVATION_S = 8, get_option("OBSERVATION_S", 30)


def route_leg(interface, rtt_ms):
    ends = NAMESPACE_PATHS["hub-1"], interface, NAMESPACE_PATHS["connector-1"], interface
    start_process("net", build_delay_line(), *ends, str(rtt_ms / 2), "100", "300")
    wait_until(lambda: interface in run_shell("connector-1", "cat /proc/net/dev"), 5)
    for node in "hub-1", "connector-1":
        run_shell(node, f"ip link set {interface} up")
    run_shell("hub-1", f"ip route replace {CONNECTOR_ADDRESS} dev {interface} src {HUB_ADDRESS}")
    run_shell(
        "connector-1", f"ip route replace {HUB_ADDRESS} dev {interface} src {CONNECTOR_ADDRESS}"
    )


def send_video(shop):
    """Each datagram starts with its frame's number, times DATAGRAMS_PER_FRAME, plus its index."""
    camera = open_socket(f"lan-{shop}")
    camera.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, DSCP_AF41 << 2)
    for number in range((CHANGE_S + OBSERVATION_S) * FRAMES_PER_S * DATAGRAMS_PER_FRAME):
        sleep_until(start_time + number // DATAGRAMS_PER_FRAME / FRAMES_PER_S)
        camera.sendto(struct.pack("I", number).ljust(1200), (SERVER_ADDRESS, 30400 + shop))


build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]] * 2,
    hub_count=1,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
route_leg("leg0", 2)
launch_cluster()
start_time, received_numbers = time.time() + 1, set()
if get_option("HAS_CALL", 0):
    start_call(1, start_time + CHANGE_S + OBSERVATION_S)
for shop in SHOP_NUMBERS:
    open_stream(f"lan-{shop}", "app", (SERVER_ADDRESS, 9100 + shop), write_size=10_000)
    start_socket_thread(send_video, shop)
start_thread(read_numbers, open_socket("app", bind=(SERVER_ADDRESS, 30401)), 0, received_numbers)
other_receiver = open_socket("app", bind=(SERVER_ADDRESS, 30402))
sleep_until(start_time + CHANGE_S)
route_leg("leg1", 2 if IS_CONTROL else get_option("RTT_MS", 30))
sleep_until(start_time + CHANGE_S + OBSERVATION_S + 1)

rate = FRAMES_PER_S * DATAGRAMS_PER_FRAME
fractions = [
    sum(number in received_numbers for number in range(second * rate, (second + 1) * rate)) / rate
    for second in range(CHANGE_S + OBSERVATION_S)
]
assert min(fractions[3 : CHANGE_S - 1]) > 0.8, "set-up failed: no video before the change"
fraction = sum(fractions[CHANGE_S + 10 :]) / (OBSERVATION_S - 10)
report_verdict(
    fraction >= 0.95,
    f"from 10 s after the change, {fraction:.0%} of the video arrived;"
    f" {sum(it < 0.5 for it in fractions)} of {OBSERVATION_S} s had under half",
)
