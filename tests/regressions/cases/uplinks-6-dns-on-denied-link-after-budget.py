"""A link rule's `deny` must hold in all circumstances, but a spent budget on another uplink lifts
it for DNS.

Trigger: a link rule denies bulk the satellite. The budget of the shop's LTE uplink is spent,
and its fiber fails. A flow to TCP port 853, whose class is bulk, transfers 1 MB.
Expected: it uses LTE, as docs/uplinks.md and `nestgate explain` say, and never the satellite.
Other bulk stays shed, and its open connection continues when the fiber is back.
Failure: all of it crosses the satellite.
CONTROL=1 gives LTE a budget that is not spent.
"""

import contextlib
import json
import select
import socket
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import connect_nodes, run_shell
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import (
    is_echoed,
    open_socket,
    receive_exactly,
    start_echo_server,
    start_socket_thread,
)

BYTE_COUNT, MAX_OVERHEAD_BYTES = 1_000_000, 100_000
BUDGET_MB = 1000 if IS_CONTROL else 0
SERVER = (SERVER_ADDRESS, 853)
BULK_SERVER = (SERVER_ADDRESS, 25000)


def echo_datagrams(server):
    while True:
        server.sendto(*server.recvfrom(2048))


def count_interface_bytes(name):
    counters = json.loads(run_shell("shop", f"ip -json -stats link show {name}"))[0]["stats64"]
    return counters["rx"]["bytes"] + counters["tx"]["bytes"]


build_single_shop(
    "--hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 --uplink fiber=wan0 "
    f"--uplink lte=wan1,metered,budget-mb={BUDGET_MB} --uplink satellite=wan2"
)
connect_nodes("shop", "wan1", "172.22.1.2", "net", "shop1", "172.22.1.254", metric=2)
connect_nodes("shop", "wan2", "172.22.2.2", "net", "shop2", "172.22.2.254", metric=3)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write('\n[[link_rule]]\nclasses = ["bulk"]\ndeny = ["satellite"]\n')
run_shell("hub", f"cd d; '{BINARY}' policy push policy.toml")
start_single_shop()
wait_until_connected()
start_echo_server("app", SERVER)
start_echo_server("app", BULK_SERVER)
bulk_client = open_socket("lan", socket.SOCK_STREAM, timeout=5)
bulk_client.connect(BULK_SERVER)
for port in 53, BULK_SERVER[1]:
    start_socket_thread(echo_datagrams, open_socket("app", bind=(SERVER_ADDRESS, port)))
run_shell("net", "ip link set shop0 down")
time.sleep(3)
bulk_client.sendall(bytes(100))

satellite_bytes, received_count = -count_interface_bytes("wan2"), 0
with contextlib.suppress(OSError), open_socket("lan", socket.SOCK_STREAM, timeout=5) as client:
    client.connect(SERVER)
    start_socket_thread(client.sendall, bytes(BYTE_COUNT))
    while received_count < BYTE_COUNT and (data := client.recv(65536)):
        received_count += len(data)
satellite_bytes += count_interface_bytes("wan2")
has_dns = is_echoed("lan", (SERVER_ADDRESS, 53), socket.SOCK_DGRAM, timeout=5)
has_bulk = is_echoed("lan", BULK_SERVER, socket.SOCK_DGRAM)
has_bulk |= bool(select.select([bulk_client], [], [], 0)[0])
run_shell("net", "ip link set shop0 up")
bulk_client.settimeout(20)
receive_exactly(bulk_client, 100)
report_verdict(
    received_count == BYTE_COUNT
    and satellite_bytes < MAX_OVERHEAD_BYTES
    and has_dns
    and has_bulk == IS_CONTROL,
    f"{satellite_bytes} bytes on the denied satellite; {received_count} of {BYTE_COUNT} bytes"
    f" echoed; DNS over UDP works: {has_dns}; other bulk passes: {has_bulk}",
)
