"""Runs 40% of `hub-share` with all shops as processes and with most of them hosted, in turn.

Prints the medians of what the data centre sees. It needs root and about 32 idle cores.
"""

import argparse
from pathlib import Path
from statistics import median

from compare_builds import HUB_SHARE, Case, run_case
from lab_runner import DEFAULT_BINARY, Report, format_table, format_value

OPTIONS = "--basis brief --hub-workers 2 --connector-workers 2"
CASES = {
    "processes": Case(HUB_SHARE, OPTIONS, shop_fraction=0.4),
    "hosted": Case(HUB_SHARE, f"{OPTIONS} --shop-processes 8", shop_fraction=0.4),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--rounds", type=int, default=3, help="runs of each kind")
    parser.add_argument("--output-directory", type=Path, default=Path("reports/hosted-shops"))
    arguments = parser.parse_args()
    runs: dict[str, list[dict[str, float]]] = {name: [] for name in CASES}
    for round_index in range(arguments.rounds):
        for name, case in CASES.items():
            directory = arguments.output_directory / f"{name}-{round_index}"
            report = run_case(case, arguments.binary, directory)
            print(f"{name}: {report['verdict']}", flush=True)
            runs[name].append(extract_figures(report))
    rows = []
    for figure in runs["hosted"][0]:
        processes, hosted = ([run[figure] for run in runs[name]] for name in CASES)
        difference = median(hosted) / median(processes) - 1
        rows.append([figure, format_values(processes), format_values(hosted), f"{difference:+.1%}"])
    print(format_table(["figure", *CASES, "difference of the medians"], rows))


def extract_figures(report: Report) -> dict[str, float]:
    figures = report["figures"]
    values = {"packets/s at the hub": figures["hub_packets_per_s"]}
    for role in ("hub", "connector"):
        values[f"{role} cores"] = figures["cores"][role]
        for direction, counts in figures["frames"][role].items():
            batch_size = counts["packet_count"] / counts["frame_count"]
            values[f"{role}, packets per {direction} batch"] = batch_size
    return values


def format_values(values: list[float]) -> str:
    return ", ".join(map(format_value, values))


if __name__ == "__main__":
    main()
