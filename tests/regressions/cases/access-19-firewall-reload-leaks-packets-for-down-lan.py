"""No payload crosses an uplink unencrypted, whatever routes it has, also during a firewall reload.

Trigger: a server sends UDP to a till while the shop's LAN interface is down, so the till's
address follows the default route. The shop's firewall is reloaded five times with `nft flush
ruleset`.
Expected: no datagram is in clear on the shop's uplink.
Failure: only an nftables rule keeps packets for the shop's own prefixes off the uplink, so they
leave until it is restored.
With CONTROL=1, the firewall is not reloaded.
"""

import socket
import time

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import enter_namespace, run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

PAYLOAD = b"payload for a till"
PORTS = {"routed": 5000, "real-time": 15000}
ETH_P_ALL = 3
clear_packets = []


def capture_packets(capture):
    while packet := capture.recv(65536):
        if PAYLOAD in packet:
            clear_packets.append(packet)


def send_datagrams(server):
    for _ in range(10000):
        for name, port in PORTS.items():
            server.sendto(PAYLOAD + name.encode(), (LAN_ADDRESS, port))
        time.sleep(0.002)


build_single_shop()
start_single_shop()
wait_until_connected()
with enter_namespace("net"):
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
capture.bind(("shop0", 0))
start_socket_thread(capture_packets, capture)
run_shell("shop", "ip link set lan0 down")
start_socket_thread(send_datagrams, open_socket("app"))
for _ in range(5):
    time.sleep(2)
    if not IS_CONTROL:
        run_shell("shop", "nft flush ruleset")
time.sleep(2)
counts = {name: sum(packet.endswith(name.encode()) for packet in clear_packets) for name in PORTS}
report_verdict(not clear_packets, f"datagrams in clear on the shop's uplink: {counts}")
