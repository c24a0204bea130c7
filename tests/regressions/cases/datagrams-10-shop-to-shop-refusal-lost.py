"""A real-time datagram between two shops is delivered or refused, also on lossy uplinks.

Trigger: shop 1 sends 3,000 real-time video datagrams to shop 2. Both shops' uplinks lose 8% of
the packets that they receive.
Expected: each datagram that does not arrive draws an ICMP error at its sender.
Failure: about 8% of the lost datagrams draw none. The connector confirms a datagram to shop 1
before the second hop, and reports a later loss in one routed ICMP packet, which is not sent
again.
CONTROL=1 leaves shop 1's uplink without loss.
"""

import contextlib
import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.nodes import run_shell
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

lossy_interfaces = "s2u0" if IS_CONTROL else "{ s1u0, s2u0 }"
run_shell(
    "net",
    "nft 'add table ip loss; add chain ip loss forward { type filter hook forward priority 0; }; "
    f"add rule ip loss forward oifname {lossy_interfaces} numgen random mod 100 < 8 drop'",
)
numbers = range(100, 3100)
send_video(numbers)
lost = set(numbers) - delivered
assert lost, "set-up failed: no datagram was lost"
report_verdict(
    lost <= refused, f"{len(lost - refused)} of {len(lost)} lost datagrams drew no ICMP error"
)
