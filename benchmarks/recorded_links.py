"""Simulates a call beside two greedy uploads, on one and on two recorded LTE links.

Each trace is cut into consecutive excerpts. Every excerpt is the uplink of one shop, and the first
uplink of another, whose second uplink is the next excerpt in a random order.
"""

import argparse
import json
import os
import random
import statistics
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from lab_runner import (
    DEFAULT_BINARY,
    format_table,
    format_value,
    get_check_value,
    read_report,
    run_lab,
)

WARMUP_S = 10
DURATION_S = 60
EXCERPT_MS = 1000 * (WARMUP_S + DURATION_S)
TRACE_PACKET_BITS = 12_000
# A slower excerpt is mostly an outage.
MIN_RATE_MBIT = 1
COLUMNS = "voice p99 added (ms)", "voice delivered (%)", "link load (%)"

SCENARIO_HEADER = f"""\
schema = 1
name = "recorded-links"
theme = "One call and two uploads share recorded LTE links."
seed = 1
run = {{ warmup_s = {WARMUP_S}, duration_s = {DURATION_S}, drain_s = 60 }}
hubs.count = 1
check = [
    {{ basis = "target", metric = "voice_added_rtt_p99_ms", max = 25 }},
    {{ basis = "target", metric = "voice_delivered_pct", min = 99.9 }},
    {{ basis = "target", metric = "link_load_pct", direction = "up", min = 50 }},
]

[traffic]
call = {{ class = "voice", service = "realtime", datagram_bytes = 172, interval_ms = 20 }}
upload = {{ class = "bulk", service = "reliable", direction = "up", greedy = true, \
file_kb = 4000000 }}
"""

# The file of an excerpt, and its mean rate in Mbit/s.
Excerpt = tuple[Path, float]


def write_excerpts(trace: Path, directory: Path) -> list[Excerpt]:
    """`trace` has one line per 1,500-byte packet: its departure time in milliseconds."""
    times_ms = [int(line) for line in trace.read_text().split()]
    groups: list[list[int]] = [[] for _ in range(times_ms[-1] // EXCERPT_MS + 1)]
    for time_ms in times_ms:
        groups[time_ms // EXCERPT_MS].append(time_ms % EXCERPT_MS)
    excerpts = []
    for index, group in enumerate(groups[:-1]):
        rate_mbit = len(group) * TRACE_PACKET_BITS / EXCERPT_MS / 1e3
        if rate_mbit >= MIN_RATE_MBIT:
            path = directory / f"{trace.name}-{index}"
            path.write_text("".join(f"{time_ms}\n" for time_ms in [*group, EXCERPT_MS]))
            excerpts.append((path.resolve(), rate_mbit))
    return excerpts


def format_scenario(excerpts: list[Excerpt]) -> str:
    links = "".join(
        f"""
[link.lte-{index}]
kind = "lte"
base_rtt_ms = 60
up = {{ rate_mbit = {rate_mbit:.1f}, buffer_ms = 800, trace = {json.dumps(str(path))} }}
down = {{ rate_mbit = 20, buffer_ms = 800 }}
"""
        for index, (path, rate_mbit) in enumerate(excerpts)
    )
    uplinks = ", ".join(f'{{ link = "lte-{index}" }}' for index in range(len(excerpts)))
    return f"""{SCENARIO_HEADER}{links}
[[shops]]
group = "shop"
count = 1
uplinks = [{uplinks}]
flows = {{ call = 1, upload = 2 }}
"""


def measure_shop(binary: Path, excerpts: list[Excerpt], directory: Path) -> list[float]:
    """Returns the value of each of `COLUMNS`."""
    scenario = directory.with_suffix(".toml")
    scenario.write_text(format_scenario(excerpts))
    run_lab([binary, "lab", "sim", scenario, "--threads=1"], directory)
    (directory / "history.bin").unlink(missing_ok=True)
    report = read_report(directory)
    if not report["checks"] or any(entry["violation_count"] for entry in report["invariants"]):
        raise SystemExit(f"{scenario}: {report['verdict']}")
    return [get_check_value(check) for check in report["checks"]]


def format_distribution(values: tuple[float, ...]) -> str:
    median, low, high = map(format_value, (statistics.median(values), min(values), max(values)))
    return f"{median} ({low} to {high})"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("traces", type=Path, nargs="+", help="files in the format of mahimahi")
    parser.add_argument("--links", type=int, nargs="+", choices=[1, 2], default=[1, 2])
    parser.add_argument("--seed", type=int, default=1, help="the seed of the pairing")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="concurrent simulations")
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--output-directory", type=Path, default=Path("reports/recorded-links"))
    arguments = parser.parse_args()
    directory = arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    excerpts = [part for trace in arguments.traces for part in write_excerpts(trace, directory)]
    if len(excerpts) < max(arguments.links):
        parser.error(f"the traces have only {len(excerpts)} usable excerpts of {EXCERPT_MS} ms")
    random.Random(arguments.seed).shuffle(excerpts)
    rows = []
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for link_count in arguments.links:
            futures = [
                executor.submit(
                    measure_shop,
                    arguments.binary,
                    (excerpts + excerpts)[index : index + link_count],
                    directory / f"links-{link_count}-shop-{index}",
                )
                for index in range(len(excerpts))
            ]
            columns = zip(*(future.result() for future in futures), strict=True)
            rows.append([str(link_count), str(len(futures)), *map(format_distribution, columns)])
    print(format_table(["links", "shops", *COLUMNS], rows))


if __name__ == "__main__":
    main()
