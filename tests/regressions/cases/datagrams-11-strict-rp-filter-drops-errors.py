"""With strict rp_filter on a shop, refusals and other ICMP errors still reach its LAN.

Trigger: shop 1 has net.ipv4.conf.all.rp_filter=1. It sends 400 real-time datagrams to shop 2,
whose uplink is cut. It then pings a data-centre address that no host has.
Expected: 400 ICMP errors, and "Destination Host Unreachable" for the ping.
Failure: no error at all. These errors come from the connector's own address, and the shop's
kernel drops them on the TUN device, because its route to that address is the uplink.
CONTROL=1 leaves rp_filter at 0.
"""

import contextlib
import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.nodes import run_shell, set_node_cut
from harness.sockets import open_socket, read_numbers, start_socket_thread

RECEIVER, IP_RECVERR, SO_RCVBUFFORCE, VIDEO_DSCP = (get_lan_address(2), 6002), 11, 33, 34
ACCESS_RULES = """
[[segment]]
name = "phones"

[[access]]
action = "allow"
from = ["phones"]
to = ["phones"]
"""


def send_video(numbers):
    """Sends 200 datagrams per second, and waits for their outcomes."""
    for number in numbers:
        for _ in range(100):  # A pending ICMP error fails one call.
            with contextlib.suppress(OSError):
                sender.sendto(struct.pack("I", number) + bytes(500), RECEIVER)
                break
        time.sleep(0.005)
    time.sleep(3)


build_topology(
    shop_count=2,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    connector_workers=1,
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
    file.write(ACCESS_RULES)
assert run_operator_command("policy push policy.toml")[0] == 0
if not IS_CONTROL:
    run_shell("shop-1", "sysctl -qw net.ipv4.conf.all.rp_filter=1")
launch_cluster()
sender, receiver, delivered, refused = (
    open_socket("lan-1"),
    open_socket("lan-2", bind=RECEIVER),
    set(),
    set(),
)
sender.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VIDEO_DSCP << 2)
sender.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
for udp_socket in sender, receiver:
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 4 << 20)
start_socket_thread(read_numbers, receiver, 0, delivered)
start_socket_thread(read_numbers, sender, socket.MSG_ERRQUEUE, refused)
send_video(range(100))
assert len(delivered) > 50, "set-up failed: no video between the shops"

set_node_cut("shop-2", "wan0")
numbers = range(100, 500)
send_video(numbers)
lost = set(numbers) - delivered
# 10.0.11.0/24 is the connector's own subnet in the data centre.
has_ping_error = "Unreachable" in run_shell("lan-1", "ping -c 1 -W 6 10.0.11.99 || true")
report_verdict(
    lost <= refused and has_ping_error,
    f"{len(lost - refused)} of {len(lost)} lost datagrams drew no ICMP error; "
    f"the ping to an absent host drew {'an' if has_ping_error else 'no'} error",
)
