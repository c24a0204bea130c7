"""A shop needs DNS long after its first start, because it resolves only the names of the hubs that
it dials.

Trigger: the policy lists four hubs by name. The shop starts while its resolver works. Later the
resolver is down, and the shop's two hubs crash. CONTROL=1 keeps the resolver running.
Expected: the connection resumes within 3 s through one of the other two hubs.
Failure: the shop has no address for them, and carries nothing until the resolver is back.
"""

import itertools
import re
import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    build_topology,
    get_status,
    kill_gateway,
    launch_gateway,
    list_gateways,
    run_operator_command,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread

RECORD_HEADER = struct.pack("!3HIH", 0xC00C, 1, 1, 60, 4)
MOUNT_RESOLVER = (
    "unshare",
    "--mount",
    "sh",
    "-c",
    f'mount --bind {RUN_DIRECTORY}/resolv.conf /etc/resolv.conf && exec "$@"',
    "sh",
)


def serve_dns(server):
    """Answers a query for the A record of hub-N.test with 172.20.N.1."""
    while True:
        query, source = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        hub = re.match(rb"\x05hub-(\d)\x04test\x00\x00\x01", question)
        record = RECORD_HEADER + bytes([172, 20, int(hub[1]), 1]) if hub else b""
        header = query[:2] + struct.pack("!5H", 0x8180, 1, bool(hub), 0, 0)
        server.sendto(header + question + record, source)


def exchange_messages(client, response_times):
    """Sends a request every 50 ms, and records the time of each response."""
    while client.send(b"x") and client.recv(1):
        response_times.append(time.time())
        time.sleep(0.05)


build_topology(
    shop_count=1, hub_count=4, connector_count=1, has_etcd=False, has_lte=False, connector_workers=1
)
for name in "policy.toml", "shop-1/config.toml":
    text = Path(f"{RUN_DIRECTORY}/d/{name}").read_text()
    with Path(f"{RUN_DIRECTORY}/d/{name}").open("w") as file:
        file.write(re.sub(r'\naddresses = \["172.20.(\d).1', r'\naddresses = ["hub-\1.test', text))
assert run_operator_command("policy push policy.toml --force")[0] == 0
with Path(f"{RUN_DIRECTORY}/resolv.conf").open("w") as file:
    file.write("nameserver 172.22.1.254\n")
start_socket_thread(serve_dns, open_socket("net", bind=("172.22.1.254", 53)))
for gateway in list_gateways()[:-1]:
    launch_gateway(gateway)
time.sleep(2)
launch_gateway("shop-1", wrapper=MOUNT_RESOLVER)
start_echo_server("app", (SERVER_ADDRESS, 8590))
assert wait_until(lambda: is_echoed("lan-1", (SERVER_ADDRESS, 8590)), 20) is not None, (
    "set-up failed: no tunnel"
)
client, response_times = open_socket("lan-1", socket.SOCK_STREAM), []
client.connect((SERVER_ADDRESS, 8590))
start_socket_thread(exchange_messages, client, response_times)
time.sleep(10)

if not IS_CONTROL:
    run_shell(
        "net",
        "nft 'add table ip dns; add chain ip dns i {type filter hook input priority 0;}; "
        "add rule ip dns i udp dport 53 drop'",
    )
hubs = [tunnel["peer"] for tunnel in get_status("shop-1")["workers"][0]["tunnels"]]
assert len(hubs) == 2, f"set-up failed: tunnels with {hubs}"
crash_time = time.time()
for hub in hubs:
    kill_gateway(hub)
wait_until(lambda: response_times[-1] > crash_time + 1, 20)
times = [crash_time, *(it for it in response_times if it > crash_time), time.time()]
stall_s = max(later - earlier for earlier, later in itertools.pairwise(times))
report_verdict(stall_s <= 3, f"the connection stalled for {stall_s:.2f} s after {hubs} had crashed")
