"""Nothing on the internet can open a flow to a LAN (BRK-2), or enter the tunnel (ACC-7).

Trigger: a shop with breakout and without `interfaces`, whose uplink has only a `bind_address`.
The uplink loses its default route and keeps its address, as in a DHCP renewal or a link flap.
Expected: a datagram from the uplink reaches neither a till nor, through a forward, the server.
Failure: both arrive. An interface without a default route counts as a LAN, although it has the
uplink's address.
CONTROL=1 keeps the default route.
"""

import contextlib
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    edit_config,
    extend_policy,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

UPLINK_ADDRESS, PORT = "198.51.100.2", 5060
BREAKOUT = '[[segment]]\nname = "guests"\nhosts = ["100-200"]\n[[breakout]]\nfrom = ["guests"]\n'
FORWARD = (
    f'\n[[forward]]\ntransport = "udp"\nlisten = "0.0.0.0:{PORT}"\n'
    f'destination = "{SERVER_ADDRESS}:{PORT}"\n'
)


def is_delivered(destination, node, address):
    with open_socket(node, bind=(address, PORT), timeout=0.3) as receiver:
        for _ in range(5):
            with open_socket("net") as sender, contextlib.suppress(TimeoutError):
                sender.sendto(b"from the uplink", (destination, PORT))
                return bool(receiver.recv(99))
    return False


build_single_shop()
run_shell("net", f"ip route add 10.128.0.0/24 via {UPLINK_ADDRESS}")
# The hubs stay reachable, as through a private APN.
run_shell("shop", "ip route add 192.0.2.0/24 via 198.51.100.254")
edit_config("shop-1", 'interfaces = ["lan0"]', "interfaces = []")
edit_config("shop-1", 'interface = "wan0"', f'bind_address = "{UPLINK_ADDRESS}"')
with Path(RUN_DIRECTORY, "d/shop-1/config.toml").open("a") as file:
    file.write(FORWARD)
start_single_shop()
wait_until_connected()
extend_policy(BREAKOUT)
if not IS_CONTROL:
    run_shell("shop", "ip route del default")
time.sleep(2)
reaches_till = is_delivered(LAN_ADDRESS, "lan", LAN_ADDRESS)
reaches_server = is_delivered(UPLINK_ADDRESS, "app", SERVER_ADDRESS)
report_verdict(
    not reaches_till and not reaches_server,
    f"the uplink reaches a till: {reaches_till}; the server: {reaches_server}",
)
