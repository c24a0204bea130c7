"""A shop needs a working DNS server only for its first start (FAIL-14, FAIL-1).

Trigger: the policy lists four hubs by name. The shop has fiber and LTE, and its resolver is the
fiber's router. The fiber fails, and that router then answers every name with its own address, as
many do to show an error page. Traffic continues on LTE. LTE then fails for 2 s, and returns.
CONTROL=1 makes the router answer SERVFAIL instead.
Expected: the connection resumes within 3 s of LTE's return. No hub has changed its address.
Failure: one wrong answer replaces the addresses that have worked, in memory and on the disk. The
shop stays offline beside a working uplink and four working hubs, also after a restart.
"""

import re
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    drop_packets,
    kill_gateway,
    launch_gateway,
    list_gateways,
    run_operator_command,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import (
    get_longest_stall,
    is_echoed,
    open_socket,
    open_stream,
    start_echo_server,
    start_socket_thread,
)

ROUTER_ADDRESS = "172.22.1.254"
RECORD_HEADER = struct.pack("!3HIH", 0xC00C, 1, 1, 0, 4)
NOERROR, SERVFAIL = 0x8180, 0x8182
MOUNT_RESOLVER = (
    "unshare",
    "--mount",
    "sh",
    "-c",
    f'mount --bind {RUN_DIRECTORY}/resolv.conf /etc/resolv.conf && exec "$@"',
    "sh",
)
is_fiber_up = True


def serve_dns(server):
    """While the fiber is up, answers a query for the A record of hub-N.test with 172.20.N.1."""
    while True:
        query, source = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        hub = re.match(rb"\x05hub-(\d)\x04test\x00\x00\x01", question)
        flags, record = NOERROR, b""
        if not is_fiber_up and IS_CONTROL:
            flags = SERVFAIL
        elif hub:
            address = f"172.20.{int(hub[1])}.1" if is_fiber_up else ROUTER_ADDRESS
            record = RECORD_HEADER + bytes(map(int, address.split(".")))
        header = query[:2] + struct.pack("!5H", flags, 1, bool(record), 0, 0)
        server.sendto(header + question + record, source)


def cut_uplink(index):
    return drop_packets(f"iifname s1u{index}", f"oifname s1u{index}")


def wait_for_tunnel(timeout_s):
    return wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT), timeout_s)


build_topology(shop_count=1, hub_count=4, connector_count=1, has_etcd=False, connector_workers=1)
for name in "policy.toml", "shop-1/config.toml":
    path = Path(RUN_DIRECTORY, "d", name)
    path.write_text(
        re.sub(r'\naddresses = \["172.20.(\d).1', r'\naddresses = ["hub-\1.test', path.read_text())
    )
assert run_operator_command("policy push policy.toml --force")[0] == 0
Path(RUN_DIRECTORY, "resolv.conf").write_text(f"nameserver {ROUTER_ADDRESS}\n")
start_socket_thread(serve_dns, open_socket("net", bind=(ROUTER_ADDRESS, 53)))
for gateway in list_gateways():
    launch_gateway(gateway, wrapper=MOUNT_RESOLVER)
start_echo_server("app", ECHO_ENDPOINT)
assert wait_for_tunnel(20) is not None, "set-up failed: no tunnel"
read_times = open_stream("lan-1", "app", (SERVER_ADDRESS, 8583))
time.sleep(3)

cut_uplink(0)
is_fiber_up = False
time.sleep(4)
assert wait_for_tunnel(3) is not None, "set-up failed: no traffic on LTE"
restore_lte = cut_uplink(1)
time.sleep(2)
restore_lte()
return_time = time.time()
wait_until(lambda: read_times[-1] > return_time + 1, 20)
stall_s = get_longest_stall(read_times, return_time)
kill_gateway("shop-1")
launch_gateway("shop-1", wrapper=MOUNT_RESOLVER)
restart_s = wait_for_tunnel(10)
report_verdict(
    stall_s <= 3 and restart_s is not None,
    f"the connection stalled for {stall_s} s after LTE's return; after a restart, "
    + ("no tunnel in 10 s" if restart_s is None else f"a tunnel in {restart_s} s"),
)
