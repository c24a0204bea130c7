"""Voice does not share a receive queue with video.

Trigger: as in record-8, a shop has 2 ms of CPU time per 100 ms, and cameras send more video
(DSCP 34) than it can read. Here the recorder in the data centre sends the first datagram of
each flow.
Expected: each voice datagram is delivered, or refused within 2 s.
Failure: the kernel passes those video flows to the voice socket, which overflows.
CONTROL=1 lets the cameras send first.
"""

import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    get_lan_address,
    launch_cluster_on_slow_links,
    limit_cpu,
    start_call,
)
from harness.nodes import fork_in_node
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket

PORTS, VIDEO_DSCP = range(40000, 40008), 34


def open_video_sockets(node, local_address, remote_address):
    sockets = [open_socket(node, bind=(local_address, port), timeout=2) for port in PORTS]
    for port, video_socket in zip(PORTS, sockets, strict=True):
        video_socket.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VIDEO_DSCP << 2)
        video_socket.connect((remote_address, port))
    return sockets


def send_video(end_time):
    while time.time() < end_time:
        for camera in cameras * 8:
            camera.send(bytes(1000))
        time.sleep(0.01)


build_topology_with_uplinks(
    [[("fiber", 20, 20, False)]], hub_count=2, connector_count=1, has_etcd=False
)
launch_cluster_on_slow_links()
cameras = open_video_sockets("lan-1", get_lan_address(1), SERVER_ADDRESS)
recorders = open_video_sockets("app", SERVER_ADDRESS, get_lan_address(1))
for pair in zip(cameras, recorders, strict=True):
    sender, receiver = pair if IS_CONTROL else pair[::-1]
    sender.send(bytes(100))
    receiver.recv(100)
limit_cpu("shop-1", 2000)
get_call = start_call(1, time.time() + 16)
time.sleep(2)
fork_in_node("lan-1", send_video, time.time() + 12)
upstream, _ = get_call()
sent, refused = upstream["sent"], upstream["refused"]
silent_count = len(sent.keys() - upstream["delivered"].keys() - refused.keys())
late_count = sum(refused_at - sent[number] > 2 for number, refused_at in refused.items())
report_verdict(
    silent_count == late_count == 0,
    f"of {len(sent)} voice datagrams {len(upstream['delivered'])} delivered,"
    f" {silent_count} discarded silently, {late_count} refused after over 2 s",
)
