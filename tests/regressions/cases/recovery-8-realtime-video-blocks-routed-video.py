"""Routed packets of the video class pass while an uplink works for them.

Trigger: a shop has fiber, metered LTE and satellite, and the fiber fails. A camera sends real-time
video (DSCP 34). Another flow has the class video with `realtime = false`.
Expected: that flow's datagrams are delivered, by satellite or LTE.
Failure: the real-time flow moves the class to LTE, where nothing of it is sent.
CONTROL=1 sends no real-time video.
"""

import struct
import time
from pathlib import Path
from socket import IP_TOS, IPPROTO_IP

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    launch_cluster_on_slow_links,
    run_operator_command,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, read_numbers, start_thread

UPLINKS = [("fiber", 20, 20, False), ("lte", 60, 10, True), ("satellite", 600, 20, False)]
ROUTED_ENDPOINT, DATAGRAM_COUNT, VIDEO_DSCP = (SERVER_ADDRESS, 26002), 250, 34
RULE = '[[rule]]\nprotocol = "udp"\nports = [26002]\nclass = "video"\nrealtime = false\n\n'


def count_delivered_datagrams():
    received.clear()
    for number in range(DATAGRAM_COUNT):
        sender.sendto(struct.pack("I", number), ROUTED_ENDPOINT)
        if not IS_CONTROL:
            camera.sendto(bytes(500), (SERVER_ADDRESS, 26001))
        time.sleep(0.02)
    time.sleep(0.5)
    return len(received)


build_topology_with_uplinks([UPLINKS], hub_count=2, connector_count=1, has_etcd=False)
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(policy.read_text().replace("[[rule]]", RULE + "[[rule]]", 1))
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster_on_slow_links()
sender, camera, received = open_socket("lan-1"), open_socket("lan-1"), set()
camera.setsockopt(IPPROTO_IP, IP_TOS, VIDEO_DSCP << 2)
start_thread(read_numbers, open_socket("app", bind=ROUTED_ENDPOINT), 0, received)
assert count_delivered_datagrams() >= 200, "set-up failed: the flow does not work on fiber"
run_shell("shop-1", "ip link set wan0 down")
count_delivered_datagrams()  # The failover may take these 5 s.
count = count_delivered_datagrams()
report_verdict(count >= 200, f"{count} of {DATAGRAM_COUNT} routed datagrams were delivered")
