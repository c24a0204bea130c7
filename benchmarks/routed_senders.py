"""Measures third-party senders on the routed IP path, each beside a call, on a shop of its own.

Prints each sender's goodput and the call's added delay, alone and beside a UDP flood.
"""

import argparse
import json
import statistics
import sys
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from call_lab import APPLICATIONS_DIRECTORY, Uplink, parse_iperf3_mbit, start_call, start_shops
from lab_runner import DEFAULT_BINARY, format_table, format_value
from lab_topology import Lab, write_quic_certificate

QUIC_PROGRAM = sys.executable, APPLICATIONS_DIRECTORY / "quic_digest.py"
# The lab routes TCP on ports 9000 to 9099 instead of proxying it.
FIRST_SENDER_PORT = 9000
FIRST_FLOOD_PORT = 9100
# A sender leaves slow start while the path's estimate is still low, and then grows linearly.
WARMUP_S = 12
DURATION_S = 20
# The flood's rate, as a multiple of the link's.
FLOOD_FACTOR = 2
CONNECTOR = "connector-0"


@dataclass
class Case:
    """One shop's traffic."""

    title: str
    # A congestion control algorithm of the kernel, or None for aioquic.
    algorithm: str | None
    has_ecn: bool
    has_flood: bool


@dataclass
class Endpoints:
    sender: str
    receiver: str
    receiver_address: str


CASES = [
    Case(title, algorithm, has_ecn, has_flood)
    for title, algorithm, has_ecn in [
        ("kernel Cubic with ECN", "cubic", True),
        ("kernel Cubic without ECN", "cubic", False),
        ("aioquic (Reno, without ECN)", None, False),
    ]
    for has_flood in (False, True)
]


def start_iperf3(lab: Lab, ends: Endpoints, port: int, *options: object) -> Callable[[], float]:
    """Returns a function that waits for the receiver's rate in Mbit/s."""
    server = ["iperf3", "--server", "--one-off", "--port", port]
    lab.start_server(port, *server, node=ends.receiver)
    client = ["iperf3", "--json", "--client", ends.receiver_address, "--port", port]
    program = lab.start_program(ends.sender, *client, *options)
    return lambda: parse_iperf3_mbit(program.wait_for_success())


def start_quic(lab: Lab, ends: Endpoints, port: int, byte_count: int) -> Callable[[], float]:
    """Returns a function that waits for the receiver's rate in Mbit/s."""
    address = ends.receiver_address, port
    server = lab.start_server(port, *QUIC_PROGRAM, "server", *address, node=ends.receiver)
    options = "--byte-count", byte_count
    client = lab.start_program(ends.sender, *QUIC_PROGRAM, *options, "client", *address)

    def wait_for_rate() -> float:
        client.wait_for_success()
        byte_counts: list[int] = json.loads(server.read_output())
        return statistics.fmean(byte_counts[WARMUP_S : WARMUP_S + DURATION_S]) * 8e-6

    return wait_for_rate


def set_tcp_ecn(lab: Lab, node: str, is_enabled: bool) -> None:
    lab.run_program(node, "sh", "-c", f"echo {is_enabled:d} > /proc/sys/net/ipv4/tcp_ecn")


def start_case(lab: Lab, index: int, arguments: argparse.Namespace) -> Callable[[], list[str]]:
    """Returns a function that waits for the case's row of the table."""
    case, lan = CASES[index], f"lan-{index}"
    ends = Endpoints(lan, CONNECTOR, lab.application_address)
    if arguments.direction == "down":
        ends = Endpoints(CONNECTOR, lan, lab.nodes[lan]["addresses"][0])
    set_tcp_ecn(lab, lan, case.has_ecn)
    if case.has_flood:
        rate = f"{FLOOD_FACTOR * arguments.rate_mbit}M"
        options = "--udp", "--bitrate", rate, "--length", 1300, "--time", 0
        start_iperf3(lab, ends, FIRST_FLOOD_PORT + index, *options)
    # Flow queueing gives the flood and the sender equal shares.
    share_mbit = arguments.rate_mbit / (2 if case.has_flood else 1)
    port, total_s = FIRST_SENDER_PORT + index, WARMUP_S + DURATION_S
    if case.algorithm is None:
        wait_for_rate = start_quic(lab, ends, port, int(share_mbit * total_s * 1e6 / 8))
    else:
        timing = "--omit", WARMUP_S, "--time", DURATION_S
        wait_for_rate = start_iperf3(lab, ends, port, "--congestion", case.algorithm, *timing)
    wait_for_call = start_call(lab, lan, arguments.rtt_ms, WARMUP_S, DURATION_S)

    def wait_for_row() -> list[str]:
        call, rate_mbit = wait_for_call(), wait_for_rate()
        values = [rate_mbit, 100 * rate_mbit / share_mbit, call.p99_delay_ms, call.delivered_pct]
        return [case.title, "yes" if case.has_flood else "no", *map(format_value, values)]

    return wait_for_row


def run_cases(lab: Lab, arguments: argparse.Namespace) -> list[list[str]]:
    write_quic_certificate(lab.directory)
    start_shops(lab, len(CASES), Uplink("lte", arguments.rate_mbit, arguments.rtt_ms))
    set_tcp_ecn(lab, CONNECTOR, True)
    waiters = [start_case(lab, index, arguments) for index in range(len(CASES))]
    return [wait_for_row() for wait_for_row in waiters]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--rate-mbit", type=float, default=20)
    parser.add_argument("--rtt-ms", type=float, default=60)
    parser.add_argument("--direction", choices=["up", "down"], default="up")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Lab(arguments.binary, Path(directory)) as lab:
        rows = run_cases(lab, arguments)
    header = ["sender", "flood", "goodput (Mbit/s)", "of its share (%)"]
    print(format_table([*header, "voice delay added, p99 (ms)", "voice delivered (%)"], rows))


if __name__ == "__main__":
    main()
