"""Runs the acceptance scenarios, and prints every check of every run.

A run whose directory exists is not repeated, so a failure stays in the results.
"""

import argparse
import sys
import tomllib
from pathlib import Path

from lab_runner import (
    VOID_STATUS,
    Report,
    create_parser,
    format_table,
    format_value,
    get_check_value,
    get_outcome,
    read_report,
    run_scenario,
)

DELAY_SCENARIOS = ["reference-shop", "stacked-queues", "reordering", "herding", "cross-traffic"]
LINK_SCENARIOS = [
    "crash-in-brownout",
    "realtime-overload",
    "radio-jitter",
    "carrier-throttle",
    "lossy-links",
]
# These run with `--store etcd`.
FAULT_SCENARIOS = ["hub-faults", "connector-faults", "rough-network", "failover-storm"]
FILTER_KEYS = "groups", "classes", "link_kind", "direction", "upstream", "version"


def run_seeds(arguments: argparse.Namespace, scenario: Path) -> dict[int, Report]:
    file_seed = tomllib.loads(scenario.read_text())["seed"]
    store = "etcd" if scenario.stem in FAULT_SCENARIOS else "file"
    reports = {}
    for seed in (file_seed if text == "file" else int(text) for text in arguments.seeds):
        directory = arguments.output_directory / scenario.stem / f"seed-{seed}"
        if not directory.exists():
            options = ["--seed", str(seed), "--store", store]
            run_scenario(arguments, scenario, options, directory)
        reports[seed] = read_report(directory)
    return reports


def describe_check(check: Report) -> list[str]:
    """The check's metric, filters and limit."""
    values = [check[key] for key in FILTER_KEYS if check[key] is not None]
    filters = [", ".join(value) if isinstance(value, list) else str(value) for value in values]
    filters += ["{:g} to {:g} s".format(*check["window_s"])] if check["window_s"] else []
    filters += [check["shops"]] if check["shops"] != "all" else []
    limit = f"≥ {check['min']:g}" if check["max"] is None else f"≤ {check['max']:g}"
    return [f"`{check['metric']}`", "; ".join(filters), f"{limit} ({check['basis']})"]


def format_result(check: Report) -> str:
    text = format_value(get_check_value(check))
    return f"**{text}**" if check["outcome"] == "failed" else text


def format_scenario(name: str, reports: dict[int, Report]) -> str:
    evaluated = {seed: report for seed, report in reports.items() if report["checks"]}
    rows = [
        describe_check(checks[0]) + [format_result(check) for check in checks]
        for checks in zip(*(report["checks"] for report in evaluated.values()), strict=True)
    ]
    verdicts = "".join(f"- seed {seed}: {report['verdict']}\n" for seed, report in reports.items())
    header = ["metric", "filters", "limit", *(f"seed {seed}" for seed in evaluated)]
    return f"### {name}\n\n{verdicts}\n{format_table(header, rows)}"


def main() -> None:
    parser = create_parser(__doc__, Path("reports/acceptance"))
    names = DELAY_SCENARIOS + LINK_SCENARIOS + FAULT_SCENARIOS
    scenarios = [Path(f"scenarios/{name}.toml") for name in names]
    parser.add_argument("scenarios", nargs="*", type=Path, default=scenarios)
    parser.add_argument("--seeds", nargs="+", default=["file", "2", "3"])
    arguments = parser.parse_args()
    summary_rows, exit_status = [], 0
    for scenario in arguments.scenarios:
        reports = run_seeds(arguments, scenario)
        print(format_scenario(scenario.stem, reports))
        statuses = [min(report["exit_status"], VOID_STATUS) for report in reports.values()]
        summary_rows.append([scenario.stem, *map(get_outcome, reports.values())])
        exit_status = max(exit_status, *statuses)
    print(format_table(["scenario", *(f"seed {seed}" for seed in arguments.seeds)], summary_rows))
    sys.exit(exit_status)


if __name__ == "__main__":
    main()
