"""A reload applies a changed `interfaces`, also to the forwards (UPG-1, UPG-6).

Trigger: a shop has a TCP and a UDP forward, and an existing interface lan1 that `interfaces` does
not list. The operator adds lan1 to the list, and runs `nestgate upgrade`, which succeeds.
Expected: both forwards answer a device on lan1.
Failure: the inherited TCP listener keeps its first socket filter, which drops each SYN from lan1.
CONTROL=1 restarts the shop instead.
"""

import atexit
import socket
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, kill_children, report_verdict, wait_until
from harness.cluster import run_operator_command
from harness.segmented_shop import SHOP_CONFIG, build_segmented_shop, start_shop, stop_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_socket_thread

FORWARD_ENDPOINT = ("10.128.0.1", 4000)
SOCKET_TYPES = {"tcp": socket.SOCK_STREAM, "udp": socket.SOCK_DGRAM}


def echo_datagrams(server):
    while True:
        server.sendto(*server.recvfrom(2000))


def list_dead_forwards(node):
    return [it for it, kind in SOCKET_TYPES.items() if not is_echoed(node, FORWARD_ENDPOINT, kind)]


build_segmented_shop('interfaces = ["lan0"]')
atexit.register(kill_children)
with Path(RUN_DIRECTORY, SHOP_CONFIG).open("a") as config:
    for transport in SOCKET_TYPES:
        config.write(
            f'[[forward]]\ntransport = "{transport}"\nlisten = "10.128.0.1:4000"\n'
            f'destination = "{SERVER_ADDRESS}:{PAYMENT_ENDPOINT[1]}"\n'
        )
shop = start_single_shop()["shop-1"]
wait_until_connected()
start_socket_thread(echo_datagrams, open_socket("app", bind=PAYMENT_ENDPOINT))
assert wait_until(lambda: not list_dead_forwards("lan"), 10) is not None, "set-up failed"

edit_config("shop-1", 'interfaces = ["lan0"]', 'interfaces = ["lan0", "lan1"]')
if IS_CONTROL:
    stop_process(shop)
    start_shop()
else:
    exit_status, output = run_operator_command("upgrade --config shop-1/config.toml", "shop")
    assert exit_status == 0, f"set-up failed: {output}"
delay_s = wait_until(lambda: is_echoed("guest", PAYMENT_ENDPOINT), 15)
assert delay_s is not None, "set-up failed: lan1 has no intercepted traffic"
wait_until(lambda: not list_dead_forwards("guest"), 20)
dead_forwards = list_dead_forwards("guest")
report_verdict(not dead_forwards, f"forwards that do not answer lan1: {dead_forwards}")
