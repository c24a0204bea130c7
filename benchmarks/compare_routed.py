"""Compares routed (TUN) traffic through nestgate with wireguard-go and with a bare link.

Each run of a stack has new namespaces, and one core for each gateway, client and server. It needs
root, six cores, iperf3, wg, wireguard-go (`install_peers` in scripts/common.sh), and Debian's
ngtcp2-client and ngtcp2-server. tests/regressions/routed_stack.py runs one stack.
"""

import argparse
import json
import subprocess
import sys
from pathlib import Path

from lab_runner import DEFAULT_BINARY, format_table

STACK_SCRIPT = Path(__file__).parent.parent / "tests/regressions/routed_stack.py"
LINKS = "veth", "gigabit", "slow"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "stacks",
        nargs="*",
        default=[str(DEFAULT_BINARY), "wireguard-go", "bare"],
        help="paths of nestgate binaries, `wireguard-go` and `bare`",
    )
    parser.add_argument("--links", nargs="+", choices=LINKS, default=LINKS)
    parser.add_argument("--loads", default="", help="a regular expression for the loads' titles")
    parser.add_argument("--rounds", type=int, default=3)
    arguments = parser.parse_args()
    figures: dict[str, dict[str, list[str]]] = {}
    for link in arguments.links:
        for stack in arguments.stacks * arguments.rounds:
            command = [sys.executable, str(STACK_SCRIPT), stack, link, arguments.loads]
            output = subprocess.run(command, stdout=subprocess.PIPE, check=True).stdout
            for title, value in json.loads(output).items():
                figures.setdefault(f"{link}: {title}", {}).setdefault(stack, []).append(str(value))
    rows = [
        [title, *("; ".join(values[stack]) for stack in arguments.stacks)]
        for title, values in figures.items()
    ]
    print(format_table(["load", *arguments.stacks], rows), end="")


if __name__ == "__main__":
    main()
