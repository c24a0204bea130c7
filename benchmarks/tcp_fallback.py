"""Measures a call beside bulk on a link that blocks UDP: nestgate's TCP fallback, and OpenVPN.

Each case has a shop and a link of its own, and all run at once. OpenVPN ends on the hub's host.
"""

import argparse
import itertools
import json
import math
import re
import statistics
import subprocess
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from call_lab import VOICE_PROGRAM, Uplink, parse_iperf3_mbit, start_topology
from lab_runner import DEFAULT_BINARY, format_table, format_value
from lab_topology import Lab, write_quic_certificate

HUB_NODE = "hub-0"
FIRST_OPENVPN_PORT = 1194
# The time that nestgate gets for its fallback, and the unmeasured start of the traffic.
FALLBACK_S = 9
WARMUP_S = 5
TUNNELS = {"udp": "nestgate, UDP", "tcp": "nestgate, TCP", "openvpn": "OpenVPN, TCP"}
DIRECTIONS = {"upload": [], "download": ["--reverse"]}


@dataclass
class Case:
    index: int
    tunnel: str
    direction: str


def start_openvpn(lab: Lab, index: int) -> str:
    """Connects a shop's host to the hub's, and returns the hub's address inside the tunnel."""
    command = "openssl x509 -in server.pem -noout -fingerprint -sha256"
    output = subprocess.check_output(command.split(), cwd=lab.directory, text=True)
    port, hub_ip, shop_ip = FIRST_OPENVPN_PORT + index, f"192.168.{index}.1", f"192.168.{index}.2"
    common = (
        f"openvpn --dev tun --port {port} --cert server.pem --key server.key --verb 3"
        f" --peer-fingerprint {output.strip().split('=')[1]} --data-ciphers AES-256-GCM"
        " --socket-flags TCP_NODELAY"
    )
    server = f"{common} --proto tcp4-server --tls-server --dh none --ifconfig {hub_ip} {shop_ip}"
    lab.start_server(port, *server.split(), node=HUB_NODE)
    client = (
        f"{common} --proto tcp4-client --tls-client --ifconfig {shop_ip} {hub_ip}"
        f" --remote {lab.nodes[HUB_NODE]['addresses'][0]}"
    )
    lab.start_program(f"shop-{index}", *client.split()).wait_for_output("Sequence Completed")
    return hub_ip


def prepare_case(lab: Lab, case: Case) -> tuple[str, str]:
    """Starts the tunnel and the servers. Returns the clients' node and the servers' address."""
    client, server, address = f"lan-{case.index}", "connector-0", lab.application_address
    if case.tunnel == "openvpn":
        client, server, address = f"shop-{case.index}", HUB_NODE, start_openvpn(lab, case.index)
    port = lab.class_ports["voice"] + case.index
    lab.start_server(port, *VOICE_PROGRAM, "echo", address, port, node=server)
    port = lab.class_ports["bulk"] + case.index
    lab.start_server(port, "iperf3", "--server", "--port", port, node=server)
    return client, address


def start_fallback(lab: Lab, case: Case) -> Callable[[], float]:
    """Blocks UDP during pings. Returns a function that waits for their longest gap, in seconds."""
    if case.tunnel != "tcp":
        return lambda: math.inf
    # With a deadline of its own, ping would exit at the gateway's first ICMP error.
    command = f"timeout --preserve-status --signal INT {FALLBACK_S} ping -D -i0.02"
    ping = lab.start_program(f"lan-{case.index}", *command.split(), lab.application_address)
    ping.wait_for_output("icmp_seq")
    lab.block_udp(f"shop-{case.index}")

    def wait_for_gap() -> float:
        times = map(float, re.findall(r"\[([\d.]+)\] \d+ bytes from", ping.wait_for_success()))
        return max(later - earlier for earlier, later in itertools.pairwise([*times, time.time()]))

    return wait_for_gap


def start_case(
    lab: Lab, case: Case, node: str, address: str, arguments: argparse.Namespace
) -> Callable[[], list[float]]:
    """Returns a function that waits for the case's figures."""
    timing = "--warmup-s", WARMUP_S, "--duration-s", arguments.duration_s
    port = lab.class_ports["voice"] + case.index
    caller = lab.start_program(node, *VOICE_PROGRAM, *timing, "caller", address, port)
    command = (
        f"iperf3 --json --client {address} --port {lab.class_ports['bulk'] + case.index}"
        f" --omit {WARMUP_S} --time {arguments.duration_s} --congestion {arguments.congestion}"
    )
    transfer = lab.start_program(node, *command.split(), *DIRECTIONS[case.direction])

    def wait_for_figures() -> list[float]:
        call = json.loads(caller.wait_for_success())
        delays_ms = [rtt_ms - arguments.rtt_ms for rtt_ms in call["rtts_ms"]] or [float("inf")] * 2
        return [
            100 * parse_iperf3_mbit(transfer.wait_for_success()) / arguments.rate_mbit,
            statistics.median(delays_ms),
            statistics.quantiles(delays_ms, n=100)[-1],
            100 * len(call["rtts_ms"]) / call["sent_count"],
        ]

    return wait_for_figures


def run_cases(cases: list[Case], seed: int, arguments: argparse.Namespace) -> list[list[float]]:
    with tempfile.TemporaryDirectory() as directory:
        lab = Lab(arguments.binary, Path(directory))
        uplink = Uplink(
            "fiber",
            arguments.rate_mbit,
            arguments.rtt_ms,
            buffer_ms=arguments.buffer_ms,
            loss_pct=arguments.loss_pct,
        )
        write_quic_certificate(lab.directory)
        try:
            start_topology(lab, len(cases), uplink, seed)
            endpoints = [(case, *prepare_case(lab, case)) for case in cases]
            time.sleep(WARMUP_S)
            gaps_s = [wait_for_gap() for wait_for_gap in [start_fallback(lab, it) for it in cases]]
            waiters = [start_case(lab, *endpoint, arguments) for endpoint in endpoints]
            return [[*wait(), gap_s] for wait, gap_s in zip(waiters, gaps_s, strict=True)]
        finally:
            lab.stop_topology()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--tunnels", nargs="+", choices=TUNNELS, default=list(TUNNELS))
    parser.add_argument("--loss-pct", type=float, default=0, help="in each direction")
    parser.add_argument("--rate-mbit", type=float, default=20)
    parser.add_argument("--rtt-ms", type=float, default=20)
    parser.add_argument("--buffer-ms", type=float, default=200)
    parser.add_argument("--congestion", default="cubic", help="of the bulk application")
    parser.add_argument("--duration-s", type=int, default=30)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3], help="one for each run")
    arguments = parser.parse_args()
    pairs = itertools.product(arguments.tunnels, DIRECTIONS)
    cases = [Case(index, *pair) for index, pair in enumerate(pairs)]
    runs = [run_cases(cases, seed, arguments) for seed in arguments.seeds]
    rows = []
    for case in cases:
        columns = zip(*(run[case.index] for run in runs), strict=True)
        cells = [", ".join(map(format_value, column)) for column in columns]
        rows.append([TUNNELS[case.tunnel], case.direction, *cells])
    header = ["tunnel", "bulk", "payload (% of the link)", "voice delay added, median (ms)"]
    print(format_table([*header, "p99 (ms)", "voice delivered (%)", "fallback (s)"], rows))


if __name__ == "__main__":
    main()
