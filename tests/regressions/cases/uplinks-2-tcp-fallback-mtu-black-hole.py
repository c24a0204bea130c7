"""A shop on the TCP fallback is cut off if its path MTU is below the interface's and no ICMP
arrives.

Trigger: the shop's network blocks UDP, and silently drops packets over 1,492 bytes (PPPoE
without MSS clamping).
Expected: a payment and a transfer in each direction work, as they do over UDP with the same
MTU.
Failure: no payment within 30 s.
CONTROL=1 leaves the size limit out. PERMIT_UDP=1 keeps it, and permits UDP.
"""

import contextlib
import os
import socket

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import run_shell
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
)
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread

PATH_MTU, BYTE_COUNT = int(os.environ.get("PATH_MTU", 1492)), 200_000


def count_echoed_bytes():
    received_count = 0
    with contextlib.suppress(OSError), open_socket("lan", socket.SOCK_STREAM, timeout=10) as client:
        client.connect((SERVER_ADDRESS, 25000))
        start_socket_thread(client.sendall, bytes(BYTE_COUNT))
        while received_count < BYTE_COUNT and (data := client.recv(65536)):
            received_count += len(data)
    return received_count


build_single_shop(
    "--hub 192.0.2.1:7000 --hub 192.0.2.2:7000 --service 10.0.0.0/16 --uplink fiber=wan0"
)
# Without segmentation offload, the router sees packets of the size that a wire would carry.
run_shell("hub", "ip addr add 192.0.2.2/24 dev eth0; ip link set eth0 gso_max_segs 1")
run_shell("shop", "ip link set wan0 gso_max_segs 1")
rules = "" if os.environ.get("PERMIT_UDP") else "iifname shop0 meta l4proto udp drop;"
if not IS_CONTROL:
    rules += (
        f"iifname shop0 meta length > {PATH_MTU} drop; oifname shop0 meta length > {PATH_MTU} drop;"
    )
run_shell(
    "net",
    f"nft 'table ip mall {{ chain filter {{ type filter hook forward priority 0; {rules} }}; }}'",
)
start_single_shop()
start_echo_server("app", PAYMENT_ENDPOINT)
start_echo_server("app", (SERVER_ADDRESS, 25000))

payment_seconds = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 30)
echoed_count = count_echoed_bytes()
report_verdict(
    payment_seconds is not None and echoed_count == BYTE_COUNT,
    f"first payment after {payment_seconds} s (limit 30); {echoed_count} of {BYTE_COUNT} bulk bytes"
    " echoed",
)
