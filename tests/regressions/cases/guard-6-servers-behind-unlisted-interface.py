"""A connector's `interfaces` restricts only who sends into the tunnel with a shop's address.

Trigger: the connector translates source addresses, filters reverse paths, and does not list the
interface toward its servers.
Expected: a till's routed datagram gets its answer, as it does with the nftables check alone.
Failure: the routing rules that repeat that check drop the request or the answer.
CONTROL=1 lists the interface.
"""

import socket

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import run_shell
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_socket_thread

ENDPOINT = (SERVER_ADDRESS, 4000)


def echo_datagrams(server):
    while True:
        server.sendto(*server.recvfrom(2000))


build_single_shop()
interface = "app0" if IS_CONTROL else "other0"
edit_config("connector-1", "interfaces = []", f'interfaces = ["{interface}"]')
edit_config("connector-1", "preserve_source = true", "preserve_source = false")
run_shell("dc", "sysctl -qw net.ipv4.conf.all.rp_filter=2")
start_single_shop()
wait_until_connected()
start_socket_thread(echo_datagrams, open_socket("app", bind=ENDPOINT))
is_answered = wait_until(lambda: is_echoed("lan", ENDPOINT, socket.SOCK_DGRAM), 10) is not None
report_verdict(is_answered, f"the datagram is answered: {is_answered}")
