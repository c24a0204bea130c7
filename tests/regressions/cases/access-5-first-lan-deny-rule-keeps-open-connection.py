"""A push ends the flows that it denies, also between the LANs of one shop.

Trigger: a guest has a TCP connection to a till. The operator pushes the first access rule,
which denies all flows that guests open, and the shop acknowledges it. The till sends the next
segment.
Expected: no further byte of the guest reaches the till. A connection that the till has opened to
the guest goes on, although the guest sends its next segment.
Failure: connection tracking starts with the rule, takes the till for the opener, and the
connection goes on.
With CONTROL=1, the earlier version already has a deny rule for another port, so the kernel
tracks the connection.
"""

import contextlib
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node, connect_nodes
from harness.single_shop import (
    LAN_ADDRESS,
    build_single_shop,
    edit_config,
    extend_policy,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket

TILL, GUEST = (LAN_ADDRESS, 5900), ("10.129.0.10", 9100)
SEGMENT = """
[[segment]]
name = "guests"
prefix_positions = [2]
"""
DENY_RULE = """
[[access]]
action = "deny"
from = ["guests"]
"""


build_single_shop()
add_node("guest")
connect_nodes("guest", "eth0", "10.129.0.10", "shop", "lan1", "10.129.0.1")
edit_config("shop-1", '["lan0"]', '["lan0", "lan1"]')
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as inventory:
    inventory.write("name,prefixes\nshop-1,10.128.0.0/24 10.129.0.0/24\n")
run_on_hub("shops import shops.csv")
start_single_shop()
wait_until_connected()
extend_policy(SEGMENT + (DENY_RULE + "ports = [23]\n" if IS_CONTROL else ""))

listener = open_socket("lan", socket.SOCK_STREAM, TILL)
listener.listen()
guest = open_socket("guest", socket.SOCK_STREAM, timeout=2)
guest.connect(TILL)
till = listener.accept()[0]
till.settimeout(2)
guest_listener = open_socket("guest", socket.SOCK_STREAM, GUEST)
guest_listener.listen()
allowed_client = open_socket("lan", socket.SOCK_STREAM, timeout=2)
allowed_client.connect(GUEST)
allowed_server = guest_listener.accept()[0]
extend_policy(DENY_RULE)
assert not is_echoed("guest", TILL), "set-up failed: the rule does not deny a new connection"

round_trip_count = 0
with contextlib.suppress(OSError):
    while round_trip_count < 50:
        till.send(b"screen")
        guest.recv(64)
        guest.send(b"keystroke")
        if not till.recv(64):
            break
        round_trip_count += 1
        time.sleep(0.1)
is_allowed_alive = False
with contextlib.suppress(OSError):
    allowed_server.send(b"status")
    is_allowed_alive = allowed_client.recv(64) == b"status"
report_verdict(
    round_trip_count == 0 and is_allowed_alive,
    f"the denied connection made {round_trip_count} of 50 round trips after the acknowledgement; "
    f"the allowed one {'goes on' if is_allowed_alive else 'is blocked'}",
)
