"""A refused reload changes nothing: the old process continues with its flows (UPG-3).

Trigger: `interfaces` of a shop with a TCP and a UDP forward gets a typo, and `nestgate upgrade`
refuses the file. The operator restores the file.
Expected: both forwards still answer the till.
Failure: the refused process has replaced the socket filter of the shared listeners, which now
drops all packets from the LAN. The shop reports no problem.
CONTROL=1 uses an unknown key, for which the reload is refused earlier.
"""

import atexit
import socket
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, kill_children, report_verdict, wait_until
from harness.cluster import run_operator_command
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_socket_thread

FORWARD_ENDPOINT = ("10.128.0.1", 4000)
SOCKET_TYPES = {"tcp": socket.SOCK_STREAM, "udp": socket.SOCK_DGRAM}
VALID_LINE = 'interfaces = ["lan0"]'
INVALID_LINE = 'interface = ["lan0"]' if IS_CONTROL else 'interfaces = ["lna0"]'


def echo_datagrams(server):
    while True:
        server.sendto(*server.recvfrom(2000))


def list_dead_forwards():
    return [it for it, kind in SOCKET_TYPES.items() if not is_echoed("lan", FORWARD_ENDPOINT, kind)]


build_single_shop()
atexit.register(kill_children)
with Path(RUN_DIRECTORY, "d/shop-1/config.toml").open("a") as config:
    for transport in SOCKET_TYPES:
        config.write(
            f'[[forward]]\ntransport = "{transport}"\nlisten = "10.128.0.1:4000"\n'
            f'destination = "{SERVER_ADDRESS}:{PAYMENT_ENDPOINT[1]}"\n'
        )
start_single_shop()
wait_until_connected()
start_socket_thread(echo_datagrams, open_socket("app", bind=PAYMENT_ENDPOINT))
assert wait_until(lambda: not list_dead_forwards(), 10) is not None, "set-up failed: no forward"

edit_config("shop-1", VALID_LINE, INVALID_LINE)
exit_status, output = run_operator_command("upgrade --config shop-1/config.toml", "shop")
assert exit_status != 0, f"set-up failed: the reload was accepted: {output}"
edit_config("shop-1", INVALID_LINE, VALID_LINE)
wait_until(lambda: not list_dead_forwards(), 20)
dead_forwards = list_dead_forwards()
print(run_operator_command("status --config shop-1/config.toml", "shop")[1])
report_verdict(not dead_forwards, f"dead forwards after the refused reload: {dead_forwards}")
