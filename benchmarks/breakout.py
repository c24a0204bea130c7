"""Measures a call beside guests' internet traffic, with each case on a shop of its own.

The call starts first, and counts from the guests' first packet. A hub's host is the internet.
"""

import argparse
import json
import statistics
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from call_lab import Uplink, parse_iperf3_mbit, start_call, start_shops
from lab_runner import DEFAULT_BINARY, format_table, format_value
from lab_topology import Lab

INTERNET_NODE = "hub-0"
FIRST_GUEST_PORT = 5200
WARMUP_S = 3
RULES = """
[[segment]]
name = "guests"

[[breakout]]
from = ["guests"]
"""
PLAIN_NAT = """table ip host { chain nat { type nat hook postrouting priority srcnat;
    iifname lan0 oifname wan0 masquerade; }; }"""


@dataclass
class Case:
    title: str
    # Options of iperf3. With --bytes, the transfer repeats after a pause of 1 s.
    guest_options: str | None
    has_bulk: bool = False


CASES = [
    Case("none", None),
    Case("one Cubic download", "--reverse --congestion cubic"),
    Case("eight Cubic downloads", "--reverse --congestion cubic --parallel 8"),
    Case("eight BBR downloads", "--reverse --congestion bbr --parallel 8"),
    Case("four Cubic uploads", "--congestion cubic --parallel 4"),
    Case("pages of 1 MB on six connections", "--reverse --congestion cubic -P6 --bytes 1M -l 16K"),
    Case("four downloads beside bulk", "--reverse --congestion cubic --parallel 4", has_bulk=True),
]


def start_iperf3(
    lab: Lab, lan: str, address: str, port: int, options: str, duration_s: int
) -> Callable[[], float]:
    """Returns a function that waits for the receiver's rate, while it receives, in Mbit/s."""
    client = f"iperf3 --json --client {address} --port {port} {options}"
    script = f"{client} --time {duration_s}"
    if "--bytes" in options:
        script = f"while ((SECONDS < {duration_s})); do {client}; sleep 1; done"
    program = lab.start_program(lan, "bash", "-ec", f"sleep {WARMUP_S}; {script}")

    def wait_for_rate() -> float:
        texts = program.wait_for_success().replace("}\n{", "}\0{").split("\0")
        return statistics.fmean(map(parse_iperf3_mbit, texts))

    return wait_for_rate


def start_case(
    lab: Lab, index: int, case: Case, arguments: argparse.Namespace
) -> Callable[[], list[str]]:
    """Returns a function that waits for the case's row of the table."""
    lan, duration_s = f"lan-{index}", arguments.duration_s
    wait_for_call = start_call(lab, lan, arguments.rtt_ms, WARMUP_S, duration_s)
    transfers = [
        (lab.nodes[INTERNET_NODE]["addresses"][0], FIRST_GUEST_PORT, case.guest_options),
        (lab.application_address, lab.class_ports["bulk"], "--reverse" if case.has_bulk else None),
    ]
    waiters = [
        start_iperf3(lab, lan, address, port + index, options, duration_s) if options else float
        for address, port, options in transfers
    ]

    def wait_for_row() -> list[str]:
        call = wait_for_call()
        values = [
            *(100 * wait_for_rate() / arguments.rate_mbit for wait_for_rate in waiters),
            call.p99_delay_ms,
            call.max_delay_ms,
            call.delivered_pct,
        ]
        return [case.title, *map(format_value, values)]

    return wait_for_row


def push_rules(lab: Lab) -> None:
    config = json.loads(lab.run_subcommand("nodes", "--json"))["operator_config"]

    def run_policy_command(*arguments: object) -> str:
        return lab.run_program(INTERNET_NODE, lab.binary, "policy", *arguments, "--config", config)

    path = lab.directory / "policy.toml"
    path.write_text(run_policy_command("show") + RULES)
    run_policy_command("push", path)
    run_policy_command("status", "--wait", "30s")


def run_cases(lab: Lab, arguments: argparse.Namespace) -> list[list[str]]:
    cases = [CASES[index] for index in arguments.cases]
    uplink = Uplink("fiber", arguments.rate_mbit, arguments.rtt_ms, arguments.jitter_ms)
    start_shops(lab, len(cases), uplink, arguments.seed)
    if not arguments.plain_nat:
        push_rules(lab)
    for index in range(len(cases)):
        if arguments.plain_nat:
            lab.run_program(f"shop-{index}", "nft", PLAIN_NAT)
        port = FIRST_GUEST_PORT + index
        lab.start_server(port, "iperf3", "--server", "--port", port, node=INTERNET_NODE)
        port = lab.class_ports["bulk"] + index
        lab.start_server(port, "iperf3", "--server", "--port", port)
    time.sleep(1)
    waiters = [start_case(lab, index, case, arguments) for index, case in enumerate(cases)]
    return [wait_for_row() for wait_for_row in waiters]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--rate-mbit", type=float, default=20)
    parser.add_argument("--rtt-ms", type=float, default=20)
    parser.add_argument("--jitter-ms", type=float, default=0)
    parser.add_argument("--duration-s", type=int, default=30)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--cases", type=int, nargs="+", default=range(len(CASES)))
    parser.add_argument("--plain-nat", action="store_true", help="use the host's own NAT instead")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory, Lab(arguments.binary, Path(directory)) as lab:
        rows = run_cases(lab, arguments)
    header = [
        "guests' traffic",
        "guests (% of the link)",
        "bulk (%)",
        "voice delay added, p99 (ms)",
    ]
    print(format_table([*header, "maximum (ms)", "voice delivered (%)"], rows))


if __name__ == "__main__":
    main()
