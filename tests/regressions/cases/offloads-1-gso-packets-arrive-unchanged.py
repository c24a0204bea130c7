"""Routed TCP and UDP that pass the TUN devices as GSO packets arrive unchanged.

Trigger: both ends send TCP, and UDP with UDP_SEGMENT, over IPv4 and IPv6, and the data centre's
packets enter the connector that does not own them. Meanwhile the shop is upgraded in place from
release 0.2.1, and back. A rule denies one port.
CONTROL=1 routes them to the owner, and keeps the shop on this build.
Expected: TCP's bytes are right. Every datagram that arrives is one that was sent, with its DSCP and
ECN bits, and between the upgrades all arrive. Oversized and denied ones get their ICMP errors.
"""

import contextlib
import errno
import os
import random
import shutil
import socket
import threading
from pathlib import Path

from harness import cluster
from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import enter_namespace, run_shell
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import is_echoed, start_echo_server, start_thread

UDP_SEGMENT, IP_RECVERR, TRAFFIC_CLASS = 103, 11, 10 << 2 | 2
IP_MTU_DISCOVER, IP_PMTUDISC_DO = 10, 2
TCP_PORT, UDP_PORT, DENIED_PORT = 9000, 9001, 9002
OLD_BINARY = BINARY if IS_CONTROL else os.environ["LATEST_RELEASE_BINARY"]
ADDRESS_PAIRS = [(cluster.get_lan_address(1), SERVER_ADDRESS), ("fd00:128::10", "fd00:5::10")]
ACCESS_RULES = f"""
[[access]]
action = "deny"
protocol = "udp"
ports = [{DENIED_PORT}]
"""
PATTERN = random.randbytes(100_003)
errors, progress, is_stopped = [], {}, threading.Event()


def open_socket(node, address, kind):
    with enter_namespace(node):
        result = socket.socket(socket.AF_INET6 if ":" in address[0] else socket.AF_INET, kind)
    result.settimeout(20)
    result.bind(address)
    return result


def open_udp_socket(node, local, remote):
    result = open_socket(node, local, socket.SOCK_DGRAM)
    options = socket.IPPROTO_IP, socket.IP_TOS, socket.IP_RECVTOS
    if result.family == socket.AF_INET6:
        options = socket.IPPROTO_IPV6, socket.IPV6_TCLASS, socket.IPV6_RECVTCLASS
    result.setsockopt(options[0], options[1], TRAFFIC_CLASS)
    result.setsockopt(options[0], options[2], 1)
    result.connect(remote)
    result.settimeout(0.3)
    return result


def send_segments(sender, size, length):
    """Returns the datagrams. Each is a part of PATTERN."""
    payload = PATTERN[random.randrange(50_000) :][:length]
    sender.sendmsg([payload], [(socket.IPPROTO_UDP, UDP_SEGMENT, size.to_bytes(2, "little"))])
    return [payload[start : start + size] for start in range(0, length, size)]


def exchange_datagrams(sender, receiver, unreceived):
    """Returns whether all datagrams of one GSO packet have arrived."""
    size = random.choice([9, 64, 501, 1351])
    with contextlib.suppress(OSError):
        expected = send_segments(sender, size, size * random.randint(1, 20) + 8)
        unreceived.update(expected)
        while expected:
            payload, [(_, _, value)], *_ = receiver.recvmsg(1 << 16, 64)
            # The tunnel's queue may mark it.
            if payload not in unreceived or value[0] not in (TRAFFIC_CLASS, TRAFFIC_CLASS | 1):
                errors.append(f"a wrong datagram of {len(payload)} bytes with TOS {value[0]}")
            expected = [it for it in expected if it != payload]
        return True
    return False


def run_datagrams(key, sender, receiver):
    unreceived = set()
    while not is_stopped.wait(0.002):
        is_complete = exchange_datagrams(sender, receiver, unreceived)
        progress[key] = progress[key] + 1 if is_complete else 0


def run_stream(key, writer, reader):
    while not is_stopped.wait(0.02):
        thread, received = start_thread(writer.sendall, PATTERN), b""
        while len(received) < len(PATTERN):
            received += reader.recv(1 << 17)
        thread.join()
        errors.extend([f"wrong bytes in {key}"] * (received != PATTERN))
        progress[key] += 1


def start_flows(lan_address, server_address):
    with open_socket("app", (server_address, TCP_PORT), socket.SOCK_STREAM) as listener:
        listener.listen()
        client = open_socket("lan-1", (lan_address, 0), socket.SOCK_STREAM)
        client.connect((server_address, TCP_PORT))
        streams = client, listener.accept()[0]
    ends = (lan_address, UDP_PORT), (server_address, UDP_PORT)
    datagrams = open_udp_socket("lan-1", *ends), open_udp_socket("app", *ends[::-1])
    for run, sockets in (run_stream, streams), (run_datagrams, datagrams):
        for step in 1, -1:
            key = run.__name__, lan_address, step
            progress[key] = 0
            start_thread(run, key, *sockets[::step])


def wait_for_progress(phase):
    """Waits for 20 complete exchanges in a row in each flow."""
    progress.update(dict.fromkeys(progress, 0))
    if wait_until(lambda: min(progress.values()) >= 20, 30) is None:
        errors.append(f"{phase}: {[key for key, count in progress.items() if count < 20]} stalled")


def check_refusal(port, size, expected_error):
    sender = open_udp_socket("lan-1", (cluster.get_lan_address(1), 0), (SERVER_ADDRESS, port))
    sender.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
    sender.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_DO)
    send_segments(sender, size, 5 * size)
    if (
        wait_until(
            lambda: sender.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) == expected_error, 5
        )
        is None
    ):
        errors.append(f"no {errno.errorcode[expected_error]} on port {port}")


def has_published_route(connector):
    routes = run_shell(f"connector-{connector}", "ip -4 route show table all")
    return any("10.128.0.0/24" in it and "table 28265" in it for it in routes.splitlines())


def replace_shop(binary):
    installed_binary.unlink()
    shutil.copy(binary, installed_binary)
    exit_status, output = cluster.upgrade_gateway("shop-1")
    assert exit_status == 0, output
    assert Path(f"/proc/{cluster.PROCESS_IDS['shop-1']}/exe").samefile(installed_binary)


cluster.build_topology(1, 2, 2, has_etcd=False, has_lte=False, has_delay=False)
for node, interface, address, route in [
    ("lan-1", "eth0", "fd00:128::10", "default via fd00:128::1"),
    ("shop-1", "lan0", "fd00:128::1", ""),
    ("app", "eth0", "fd00:5::10", "default via fd00:5::1"),
    ("rt", "app0", "fd00:5::1", ""),
    *(("rt", f"dc{it}", f"fd00:1{it}::1", "") for it in (1, 2)),
    *(
        (f"connector-{it}", "app0", f"fd00:1{it}::2", f"fd00:5::/64 via fd00:1{it}::1")
        for it in (1, 2)
    ),
]:
    run_shell(node, "sysctl -qw net.ipv6.conf.all.forwarding=1")
    run_shell(node, f"ip addr add {address}/64 dev {interface} nodad")
    run_shell(node, route and f"ip -6 route add {route}")
run_shell(
    "net", """sed -i 's|"10.0.0.0/16"|&, "fd00:5::/64"|' d/policy.toml d/shop-1/config.toml"""
)
run_shell("net", "sed -i 's|10.128.0.0/24|& fd00:128::/64|' d/shops.csv")
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULES)
for command in "shops import shops.csv", "policy push policy.toml":
    exit_status, output = cluster.run_operator_command(command)
    assert exit_status == 0, output
installed_binary = Path(shutil.copy(OLD_BINARY, RUN_DIRECTORY))
for gateway in cluster.list_gateways():
    if not gateway.startswith("hub"):
        edit_config(gateway, "[intercept]", f"[intercept]\nrouted_tcp_ports = [{TCP_PORT}]")
    cluster.launch_gateway(gateway, binary=installed_binary if gateway == "shop-1" else BINARY)
start_echo_server("app", cluster.ECHO_ENDPOINT)
assert wait_until(lambda: is_echoed("lan-1", cluster.ECHO_ENDPOINT, timeout=1), 20) is not None
assert wait_until(lambda: all(map(has_published_route, (1, 2))), 10) is not None
owner = cluster.find_preferred_connector(1)
next_hop = owner if IS_CONTROL else 3 - owner
cluster.route_to_connectors([next_hop])
run_shell("rt", f"ip -6 route add fd00:128::/64 via fd00:1{next_hop}::2")
for addresses in ADDRESS_PAIRS:
    start_flows(*addresses)
wait_for_progress("release 0.2.1")
replace_shop(BINARY)
wait_for_progress("after the upgrade")
cluster.route_to_connectors([owner])
run_shell("rt", f"ip -6 route replace fd00:128::/64 via fd00:1{owner}::2")
wait_for_progress("with a route to the owner")
check_refusal(DENIED_PORT, 500, errno.EHOSTUNREACH)
replace_shop(OLD_BINARY)
wait_for_progress("after the downgrade")
replace_shop(BINARY)
is_stopped.set()
check_refusal(UDP_PORT, 1400, errno.EMSGSIZE)
report_verdict(not errors, "; ".join(errors[:3]) or f"{len(progress)} flows arrived unchanged")
