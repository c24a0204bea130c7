"""Simulates each fault of an impaired hub, and prints the seconds in which its shops leave it.

Cells have the median, the 90th percentile and the maximum.
"""

import argparse
import os
import re
import statistics
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from lab_runner import DEFAULT_BINARY, format_table

SCENARIO = Path(__file__).parent.parent / "scenarios/failover/lossy-hub.toml"
GROUPS = ["Call and upload", "Call", "Three payments a second"]
GROUP_SIZE = 3
FAULT_TIME_S = 1
RUN = "run = { warmup_s = 6, duration_s = 4, drain_s = 1 }"
LOSS = "kind = 'hub_degrade'\nloss_pct = 20\n"
FAULTS = {
    "20% loss in every direction": LOSS,
    "20% loss from the shops": LOSS + "drop = ['shops']\ndirection = 'in'",
    "20% loss to the shops": LOSS + "drop = ['shops']\ndirection = 'out'",
    "20% loss from the connectors": LOSS + "drop = ['apps']\ndirection = 'in'",
    "20% loss to the connectors": LOSS + "drop = ['apps']\ndirection = 'out'",
    "no packets over 1,000 bytes": "kind = 'hub_degrade'\nmtu = 1000",
    "four freezes of 60 ms a second": (
        "kind = 'hub_pause'\nfor_s = 0.06\nrepeat = 12\nevery_s = 0.25"
    ),
}
FIRST_SWITCH = re.compile(
    r"^ *([\d.]+) +shop-(\d+) .*active hub changed.* attach_counter=1$", re.MULTILINE
)


def build_scenario(fault: str) -> str:
    text = re.sub(r"(?m)^run = .*", RUN, SCENARIO.read_text().split("[[fault]]")[0])
    return f"{text}[[fault]]\nat_s = {FAULT_TIME_S}\nhub = 'index:0'\n{fault}\n"


def measure_departures(binary: Path, scenario: Path, seed: int) -> list[tuple[int, float]]:
    """Returns the group index and the delay in seconds of each shop that changes its hub."""
    command = [str(binary), "lab", "sim", str(scenario), f"--seed={seed}", "--threads=1"]
    environment = os.environ | {"NESTGATE_LOG": "info"}
    result = subprocess.run(command, env=environment, capture_output=True, text=True, check=True)
    switches = FIRST_SWITCH.findall(result.stderr)
    return [(int(shop) // GROUP_SIZE, float(time) - FAULT_TIME_S) for time, shop in switches]


def format_delays(delays: list[float]) -> str:
    if len(delays) < 2:
        return "-"
    deciles = statistics.quantiles(delays, n=10, method="inclusive")
    return f"{deciles[4]:.2f}, {deciles[8]:.2f}, {max(delays):.2f}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--seed", type=int, default=41, help="the first seed")
    parser.add_argument("--count", type=int, default=30, help="the number of seeds")
    arguments = parser.parse_args()
    seeds = range(arguments.seed, arguments.seed + arguments.count)
    rows = []
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as executor:
        scenario = Path(directory, SCENARIO.name)
        for name, fault in FAULTS.items():
            scenario.write_text(build_scenario(fault))
            runs = executor.map(partial(measure_departures, arguments.binary, scenario), seeds)
            departures = [departure for run in runs for departure in run]
            cells = [
                format_delays([delay for group, delay in departures if group == index])
                for index in range(len(GROUPS))
            ]
            late_count = sum(delay > 1 for _, delay in departures)
            rows.append([name, *cells, f"{late_count} of {len(departures)}"])
    print(format_table(["Fault", *GROUPS, "Over 1 s"], rows))


if __name__ == "__main__":
    main()
