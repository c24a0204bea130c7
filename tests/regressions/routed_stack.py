"""Runs the loads of benchmarks/compare_routed.py through one stack, and prints their figures.

Usage: routed_stack.py BINARY|wireguard-go|bare LINK LOAD_PATTERN
"""

import contextlib
import hashlib
import json
import os
import random
import re
import shutil
import socket
import statistics
import subprocess
import sys
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from harness import cluster
from harness.case import RUN_DIRECTORY, wait_until
from harness.nodes import add_node, connect_nodes, enter_namespace, fork_in_node, run_shell
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import open_socket

STACK, LINK, LOAD_PATTERN = sys.argv[1:]
# The one-way delay in ms, the rate in Mbit/s and the buffer in ms of the shop's uplink.
LINK_PARAMETERS = {"veth": None, "gigabit": (10, 1000, 20), "slow": (10, 8, 100)}
CORES = sorted(os.sched_getaffinity(0))
CORE_INDEXES = {"shop-1": 0, "hub-1": 1, "connector-1": 2, "lan-1": 3, "app": 4, "net": 5}
SERVER_ADDRESS_V6, PORT, EXCHANGE_PORT = "fd00:5::10", 9000, 9001
SHOP_PREFIXES = "10.128.0.0/24", "fd00:128::/64"
SERVICE_PREFIXES = "10.0.0.0/16", "fd00:5::/64"
SHOP_ADDRESS, CONNECTOR_ADDRESS = "172.22.1.2", "172.21.1.1"
DURATION_S = 3 if LINK == "veth" else 10


def get_core(node: str) -> int:
    return CORES[CORE_INDEXES[node] % len(CORES)]


def start_pinned(node: str, script: str) -> subprocess.Popen[str]:
    command = ["taskset", "-c", str(get_core(node)), "sh", "-c", script]
    with enter_namespace(node):
        return subprocess.Popen(command, cwd=RUN_DIRECTORY, stdout=subprocess.PIPE, text=True)


@contextlib.contextmanager
def run_server(command: str) -> Iterator[None]:
    server = start_pinned("app", f"exec {command}")
    assert wait_until(lambda: run_shell("app", f"ss -Hltun sport = {PORT}"), 5) is not None
    yield
    server.kill()
    server.wait()


def build_network() -> None:
    if STACK in ("wireguard-go", "bare"):
        cluster.HUB_NUMBERS[:] = cluster.CONNECTOR_NUMBERS[:] = [1]
        for node in *CORE_INDEXES, "rt":
            add_node(node)
        cluster.connect_data_centre()
        connect_nodes("lan-1", "eth0", cluster.get_lan_address(1), "shop-1", "lan0", "10.128.0.1")
        connect_nodes("shop-1", "wan0", SHOP_ADDRESS, "net", "s1u0", "172.22.1.254")
    else:
        cluster.build_topology(1, 1, 1, False, has_lte=False, has_delay=False, connector_workers=1)
    if parameters := LINK_PARAMETERS[LINK]:
        run_shell("shop-1", "ip link del wan0")
        os.sched_setaffinity(0, [get_core("net")])
        cluster.connect_delayed_uplink(1, 0, *parameters)
        os.sched_setaffinity(0, CORES)
    for node, interface, address, route in [
        ("lan-1", "eth0", "fd00:128::10", "default via fd00:128::1"),
        ("shop-1", "lan0", "fd00:128::1", ""),
        ("shop-1", "wan0", "fd00:22::2", "default via fd00:22::1" * (STACK == "bare")),
        ("net", "s1u0", "fd00:22::1", "fd00:128::/64 via fd00:22::2"),
        ("net", "dc1", "fd00:21::1", "fd00:5::/64 via fd00:21::2"),
        ("connector-1", "eth0", "fd00:21::2", "default via fd00:21::1" * (STACK == "bare")),
        ("connector-1", "app0", "fd00:11::2", "fd00:5::/64 via fd00:11::1"),
        ("rt", "dc1", "fd00:11::1", "default via fd00:11::2"),
        ("rt", "app0", "fd00:5::1", ""),
        ("app", "eth0", SERVER_ADDRESS_V6, "default via fd00:5::1"),
    ]:
        forwarding = "sysctl -qw net.ipv6.conf.all.forwarding=1"
        run_shell(node, f"{forwarding}; ip addr add {address}/64 dev {interface} nodad")
        run_shell(node, route and f"ip -6 route add {route}")


def start_nestgate() -> None:
    for gateway in cluster.list_gateways():
        edit_config(gateway, "flow_log =", "# flow_log =")
    for gateway in "shop-1", "connector-1":
        edit_config(
            gateway, "[intercept]", f"[intercept]\nrouted_tcp_ports = [{PORT}, {EXCHANGE_PORT}]"
        )
    edit_service = 's|"{}"|&, "{}"|'.format(*SERVICE_PREFIXES)
    run_shell("net", f"sed -i '{edit_service}' d/policy.toml d/shop-1/config.toml")
    run_shell("net", "sed -i 's|{}|& {}|' d/shops.csv".format(*SHOP_PREFIXES))
    for command in "shops import shops.csv", "policy push policy.toml":
        exit_status, output = cluster.run_operator_command(command)
        assert exit_status == 0, output
    cluster.launch_cluster(settling_time_s=1)
    for gateway, process_id in cluster.PROCESS_IDS.items():
        run_shell("net", f"taskset -apc {get_core(gateway)} {process_id}")


def start_wireguard_go() -> None:
    # The one of Debian 12 has no offloads.
    program = Path("target/peers/bin/wireguard-go").resolve(strict=True)
    ends = [
        ("shop-1", "connector-1", CONNECTOR_ADDRESS, SERVICE_PREFIXES),
        ("connector-1", "shop-1", SHOP_ADDRESS, SHOP_PREFIXES),
    ]
    for node, *_ in ends:
        run_shell(node, f"umask 077; wg genkey | tee {node}.key | wg pubkey > {node}.public")
    for node, peer, peer_address, prefixes in ends:
        # The private /run keeps the control sockets of the two processes apart.
        routes = "".join(f"ip route add {prefix} dev wg0; " for prefix in prefixes)
        script = (
            "mount -t tmpfs none /run; (until wg set wg0 listen-port 7000 private-key "
            f"{node}.key peer $(cat {peer}.public) allowed-ips {','.join(prefixes)} endpoint "
            f"{peer_address}:7000; do sleep 0.1; done; ip link set wg0 up; {routes}) & "
            f'exec "{program}" -f wg0'
        )
        start_pinned(node, f"exec unshare --mount sh -c '{script}' > {node}.log 2>&1")
    ping = f"ping -c 1 -W 1 {SERVER_ADDRESS} 2>&1 || true"
    assert wait_until(lambda: " 1 received" in run_shell("lan-1", ping), 10) is not None


def add_bare_routes() -> None:
    run_shell("net", f"ip route add {SERVICE_PREFIXES[0]} via {CONNECTOR_ADDRESS}")
    run_shell("net", f"ip route add {SHOP_PREFIXES[0]} via {SHOP_ADDRESS}")


def run_iperf3(options: str, address: str = SERVER_ADDRESS) -> Any:
    with run_server(f"iperf3 -s -1 -i 0 -p {PORT}"):
        command = f"timeout 30 iperf3 -J -t {DURATION_S} -p {PORT} -c {address} {options}"
        return json.loads(start_pinned("lan-1", command).communicate()[0])["end"]


def measure_tcp(options: str, address: str = SERVER_ADDRESS) -> int:
    end = run_iperf3(options, address)
    sums = (end.get(key, {}) for key in ("sum_received", "sum_received_bidir_reverse"))
    return round(sum(it.get("bits_per_second", 0) for it in sums) / 1e6)


def measure_udp(length: int, options: str = "") -> int:
    """Returns the thousands of datagrams that arrive per second from an unlimited sender."""
    received = run_iperf3(f"-u -b 0 -w 4M -l {length} {options}")["sum_received"]
    return round(received["bits_per_second"] / 8e3 / length)


def measure_http3() -> int:
    content = random.randbytes(1 << 20) * 400
    with contextlib.ExitStack() as stack:
        directory = Path("/dev/shm", Path(RUN_DIRECTORY).name)
        (directory / "downloads").mkdir(parents=True)
        stack.callback(shutil.rmtree, directory)
        (directory / "file").write_bytes(content)
        subject = "-subj /CN=test -keyout server.key -out server.pem"
        run_shell("app", f"openssl req -x509 -newkey ed25519 -nodes {subject} 2> /dev/null")
        endpoint = f"{SERVER_ADDRESS} {PORT}"
        server = (
            f"/usr/sbin/gtlsserver -q -d {directory} {endpoint} server.key server.pem 2> /dev/null"
        )
        stack.enter_context(run_server(server))
        options = f"-q --exit-on-all-streams-close --download {directory}/downloads"
        start_time = time.monotonic()
        start_pinned(
            "lan-1", f"timeout 30 gtlsclient {options} {endpoint} https://test/file 2>&1"
        ).wait()
        duration_s = time.monotonic() - start_time
        digest = hashlib.sha256((directory / "downloads/file").read_bytes()).digest()
        assert digest == hashlib.sha256(content).digest(), "the download differs from the file"
    return round(len(content) * 8e-6 / duration_s)


def exchange_messages(kind: socket.SocketKind, port: int, count: int) -> list[float]:
    """Returns the sorted round-trip times in ms of messages that are 20 ms apart."""

    def echo_messages() -> None:
        os.sched_setaffinity(0, [get_core("app")])
        peer = server.accept()[0] if kind == socket.SOCK_STREAM else server
        with contextlib.suppress(TimeoutError):
            for _ in range(count):
                message, source = peer.recvfrom(200)
                peer.sendto(message, source) if source else peer.send(message)

    def time_messages() -> list[float]:
        os.sched_setaffinity(0, [get_core("lan-1")])
        client, durations_ms = socket.socket(type=kind), []
        client.settimeout(1)
        client.connect((SERVER_ADDRESS, port))
        for _ in range(count):
            time.sleep(0.02)
            message, start_time = random.randbytes(160), time.perf_counter()
            client.send(message)
            with contextlib.suppress(OSError):
                while client.recv(200) != message:
                    pass
            durations_ms.append(1e3 * (time.perf_counter() - start_time))
        return sorted(durations_ms)

    with open_socket("app", kind, (SERVER_ADDRESS, port), timeout=3) as server:
        if kind == socket.SOCK_STREAM:
            server.listen()
        wait_for_server = fork_in_node("app", echo_messages)
        durations_ms: list[float] = fork_in_node("lan-1", time_messages)()
        wait_for_server()
    return durations_ms


def measure_idle_exchange(kind: socket.SocketKind, port: int) -> float:
    return round(statistics.median(exchange_messages(kind, port, 60)), 2)


def measure_call(options: str) -> str:
    """Returns the Mbit/s of routed TCP, and the median and 99th percentile of a call's RTT."""
    get_rate = fork_in_node("lan-1", run_iperf3, options)
    time.sleep(1)
    durations_ms = exchange_messages(socket.SOCK_DGRAM, 15000, 200 if LINK != "veth" else 80)
    percentiles = statistics.quantiles(durations_ms, n=100, method="inclusive")
    rate = get_rate()["sum_received"]["bits_per_second"] / 1e6
    return f"{rate:.1f}, {percentiles[49]:.1f}, {percentiles[98]:.1f}"


CALL_UNITS = "Mbit/s, and the call's RTT in ms at p50 and p99"
FAST_LOADS: dict[str, Callable[[], object]] = {
    "HTTP/3 down, Mbit/s": measure_http3,
    "TCP down, Mbit/s": lambda: measure_tcp("-R"),
    "TCP up, Mbit/s": lambda: measure_tcp(""),
}
CALL_LOADS: dict[str, Callable[[], object]] = {
    f"call beside TCP down: {CALL_UNITS}": lambda: measure_call("-R"),
    f"call beside TCP up: {CALL_UNITS}": lambda: measure_call(""),
}
VETH_LOADS: dict[str, Callable[[], object]] = {
    "idle exchange, routed TCP, ms": lambda: measure_idle_exchange(
        socket.SOCK_STREAM, EXCHANGE_PORT
    ),
    "idle exchange, routed UDP, ms": lambda: measure_idle_exchange(
        socket.SOCK_DGRAM, EXCHANGE_PORT
    ),
    "idle exchange, proxied TCP, ms": lambda: measure_idle_exchange(socket.SOCK_STREAM, 8080),
    **FAST_LOADS,
    "TCP both ways, Mbit/s": lambda: measure_tcp("--bidir"),
    "IPv6 TCP down, Mbit/s": lambda: measure_tcp("-R", SERVER_ADDRESS_V6),
    "100 TCP flows down, Mbit/s": lambda: measure_tcp("-R -P 100"),
    "UDP of 64 bytes, kpps": lambda: measure_udp(64),
    "UDP of 1,350 bytes, kpps": lambda: measure_udp(1350),
    "32 UDP flows of 1,350 bytes, kpps": lambda: measure_udp(1350, "-P 32"),
    **CALL_LOADS,
}
LOADS = {"veth": VETH_LOADS, "gigabit": FAST_LOADS, "slow": CALL_LOADS}[LINK]

build_network()
{"wireguard-go": start_wireguard_go, "bare": add_bare_routes}.get(STACK, start_nestgate)()
print(json.dumps({title: run() for title, run in LOADS.items() if re.search(LOAD_PATTERN, title)}))
