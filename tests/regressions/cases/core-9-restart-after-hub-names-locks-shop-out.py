"""After a push has given the hubs DNS names, a shop whose DNS server is in the data centre never
connects again after a restart.

Trigger: the shop's DNS server is behind the tunnel, and works. The operator pushes the hubs'
names beside their IP addresses, and then removes the addresses. The shop acknowledges both
versions, and restarts later with its disk. CONTROL=1 leaves out the second push.
Expected: the shop connects, because "only a first start needs DNS".
Failure: it has never resolved the names, and ignores the IP addresses of its configuration.
"""

import os
import re
import shlex
import signal
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    launch_gateway,
    list_gateways,
    run_operator_command,
    signal_gateway,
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


def push_addresses(addresses):
    """Pushes the policy with each hub's addresses, in which \\1 is its number."""
    policy = Path(f"{RUN_DIRECTORY}/d/policy.toml").read_text()
    with Path(f"{RUN_DIRECTORY}/d/names.toml").open("w") as file:
        file.write(re.sub(r'\naddresses = \["172.20.(\d).*', f"\naddresses = {addresses}", policy))
    for command in "policy push names.toml", "policy status --wait 10s":
        exit_status, output = run_operator_command(command)
        assert exit_status == 0, output
    time.sleep(5)


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, connector_workers=1
)
with Path(f"{RUN_DIRECTORY}/resolv.conf").open("w") as file:
    file.write(f"nameserver {SERVER_ADDRESS}\n")
start_socket_thread(serve_dns, open_socket("app", bind=(SERVER_ADDRESS, 53)))
# The shop's own applications reach the data centre from its LAN address.
run_shell("shop-1", "ip route add 10.0.0.0/16 via 172.22.1.254 src 10.128.0.1")
for gateway in list_gateways():
    launch_gateway(gateway, wrapper=MOUNT_RESOLVER)
start_echo_server("app", (SERVER_ADDRESS, 8590))
assert wait_until(lambda: is_echoed("lan-1", (SERVER_ADDRESS, 8590)), 20) is not None, (
    "set-up failed: no tunnel"
)
lookup = run_shell("shop-1", shlex.join([*MOUNT_RESOLVER, "getent", "ahostsv4", "hub-1.test"]))
assert "172.20.1.1" in lookup, "set-up failed: the shop cannot resolve hub-1.test"

push_addresses(r'["hub-\1.test:7000", "172.20.\1.1:7000"]')
if not IS_CONTROL:
    push_addresses(r'["hub-\1.test:7000"]')
assert is_echoed("lan-1", (SERVER_ADDRESS, 8590)), "set-up failed: no tunnel after the pushes"
signal_gateway("shop-1", signal.SIGTERM)
os.waitpid(PROCESS_IDS["shop-1"], 0)
launch_gateway("shop-1", wrapper=MOUNT_RESOLVER)
delay_s = wait_until(lambda: is_echoed("lan-1", (SERVER_ADDRESS, 8590)), 30)
report_verdict(
    delay_s is not None,
    (
        "the shop did not connect in 30 s after its restart"
        if delay_s is None
        else f"the shop connected {delay_s} s after its restart"
    ),
)
