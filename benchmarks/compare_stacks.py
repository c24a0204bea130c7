"""Runs one scenario under each stack, and writes one Markdown table and one plot."""

import argparse
import math
import statistics
from dataclasses import dataclass
from pathlib import Path

from lab_runner import (
    VOID_STATUS,
    Report,
    create_parser,
    format_table,
    format_value,
    get_check_value,
    read_report,
    run_scenario,
)
from matplotlib.figure import Figure

STACKS = ["coupled", "uncoupled", "wireguard", "wireguard-shaped", "mptcp", "mptcp-shaped"]
MARKERS = "o", "X", "s", "D", "^", "v"
DELAY_METRIC = "voice_added_rtt_p99_ms"
GOODPUT_METRIC = "goodput_pct"
DELAY_PROMISE_MS = 30
MAX_ATTEMPTS = 3
PLOT_COLUMN_COUNT = 4
TRACE_ROWS_PATH = Path(__file__).parent / "comparison-traces.toml"
CONGESTION_CONTROL_PATH = Path("/proc/sys/net/ipv4/tcp_congestion_control")


@dataclass
class Row:
    """One `[[check]]` of the scenario, with each stack's value in each run."""

    title: str
    metric: str
    groups: list[str]
    values: dict[str, list[float]]


def add_recorded_links(scenario: Path, trace_directory: Path, output_directory: Path) -> Path:
    """Writes a copy of `scenario` with the shops on recorded links, and returns its path."""
    output_directory.mkdir(parents=True, exist_ok=True)
    (output_directory / "traces").unlink(missing_ok=True)
    (output_directory / "traces").symlink_to(trace_directory.resolve())
    path = output_directory / "scenario.toml"
    path.write_text(f"{scenario.read_text()}\n{TRACE_ROWS_PATH.read_text()}")
    return path


def run_stack(arguments: argparse.Namespace, stack: str, directory: Path) -> list[Report]:
    """Returns the report of each attempt. Only a void run, with a late harness, is repeated."""
    reports = []
    for attempt in range(MAX_ATTEMPTS):
        run_scenario(
            arguments, arguments.scenario, ["--stack", stack], directory / f"attempt-{attempt}"
        )
        reports.append(read_report(directory / f"attempt-{attempt}"))
        if is_valid(reports[-1]):
            break
    return reports


def is_valid(report: Report) -> bool:
    return bool(report["exit_status"] != VOID_STATUS)


def add_report(rows: dict[str, Row], report: Report) -> None:
    for check in report["checks"]:
        title = check["basis"]
        row = rows.setdefault(title, Row(title, check["metric"], check.get("groups") or [], {}))
        row.values.setdefault(report["stack"], []).append(get_check_value(check))


def format_cell(values: list[float]) -> str:
    """The median, and the range if the runs differ."""
    if not values:
        return "void"
    # A delivery of 99.96% must not be rounded to 100.
    low, median, high = (
        f"{value:.2f}" if 99.5 < value < 100 else format_value(value)
        for value in (min(values), statistics.median(values), max(values))
    )
    return median if low == high else f"{median} ({low} to {high})"


def format_rows(rows: list[Row], reports: dict[str, list[Report]]) -> str:
    stacks = list(reports)
    cells = [
        [row.title, *(format_cell(row.values.get(stack, [])) for stack in stacks)] for row in rows
    ]
    run_counts = [f"{sum(map(is_valid, runs))} of {len(runs)}" for runs in reports.values()]
    return format_table(["", *stacks], [*cells, ["Valid runs", *run_counts]])


def save_plot(rows: list[Row], path: Path) -> None:
    """Plots voice delay against goodput, for each group of shops that has both."""
    pairs = [
        (delay, goodput)
        for delay in rows
        for goodput in rows
        if (delay.metric, goodput.metric) == (DELAY_METRIC, GOODPUT_METRIC)
        and delay.groups == goodput.groups
    ]
    row_count = math.ceil(len(pairs) / PLOT_COLUMN_COUNT)
    figure = Figure(figsize=(3.2 * PLOT_COLUMN_COUNT, 3.4 * row_count), layout="constrained")
    panels = list(figure.subplots(row_count, PLOT_COLUMN_COUNT, sharey=True, squeeze=False).flat)
    while len(panels) > len(pairs):
        panels.pop().remove()
    for panel, (delay, goodput) in zip(panels, pairs, strict=True):
        for stack, marker in zip(delay.values, MARKERS, strict=False):
            panel.plot(goodput.values[stack], delay.values[stack], marker, label=stack, alpha=0.8)
        panel.axhline(DELAY_PROMISE_MS, color="gray", linestyle="--", label="30 ms promise")
        panel.set(title=delay.title.partition(":")[0], xlabel="goodput (% of all links)")
        panel.set(xlim=(-3, 100), yscale="log")
        panel.yaxis.set_major_formatter("{x:g}")
        panel.grid(alpha=0.3)
    figure.supylabel("voice delay added, p99 (ms)")
    figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=7)
    figure.savefig(path, dpi=100)


def main() -> None:
    parser = create_parser(__doc__, Path("reports/comparison"))
    parser.add_argument("--scenario", type=Path, default=Path(__file__).parent / "comparison.toml")
    parser.add_argument("--stacks", nargs="+", choices=STACKS, default=STACKS)
    parser.add_argument("--rounds", type=int, default=3, help="runs per stack, taken in turn")
    parser.add_argument(
        "--trace-directory", type=Path, help="mahimahi's traces/, for the rows on recorded links"
    )
    arguments = parser.parse_args()
    if arguments.trace_directory:
        arguments.scenario = add_recorded_links(
            arguments.scenario, arguments.trace_directory, arguments.output_directory
        )
    rows: dict[str, Row] = {}
    reports: dict[str, list[Report]] = {stack: [] for stack in arguments.stacks}
    for round_index in range(arguments.rounds):
        for stack in arguments.stacks:
            directory = arguments.output_directory / f"{stack}-{round_index}"
            reports[stack] += run_stack(arguments, stack, directory)
            if is_valid(reports[stack][-1]):
                add_report(rows, reports[stack][-1])
    if not rows:
        raise SystemExit("no run was valid")
    table = format_rows(list(rows.values()), reports)
    # The peers' TCP uses the host's default, which a network namespace inherits.
    table += f"\nTCP congestion control: {CONGESTION_CONTROL_PATH.read_text()}"
    print(table, end="")
    (arguments.output_directory / "comparison.md").write_text(table)
    save_plot(list(rows.values()), arguments.output_directory / "comparison.png")


if __name__ == "__main__":
    main()
