"""Runs `nestgate lab` for the benchmarks, and formats their Markdown tables."""

import argparse
import json
import math
import subprocess
import sys
from pathlib import Path
from typing import Any

DEFAULT_BINARY = Path("target/release/nestgate")
# `lab run` exits with 1 if a check fails, which is a result here, and with 2 if it has no result.
VOID_STATUS = 2

Report = dict[str, Any]


def create_parser(description: str | None, output_directory: Path) -> argparse.ArgumentParser:
    """Returns a parser with the options that `run_scenario` reads."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--runner", choices=["run", "sim"], default="run")
    parser.add_argument("--output-directory", type=Path, default=output_directory)
    return parser


def run_scenario(
    arguments: argparse.Namespace, scenario: Path, options: list[str], directory: Path
) -> None:
    """Writes the report and `output.txt` to `directory`, and prints the verdict."""
    run_lab([arguments.binary, "lab", arguments.runner, scenario, *options], directory)
    print(f"{directory}: {read_report(directory)['verdict']}", file=sys.stderr)


def run_lab(command: list[str | Path], directory: Path) -> None:
    start_lab(command, directory).wait()


def start_lab(command: list[str | Path], directory: Path) -> subprocess.Popen[bytes]:
    """Starts `command` with `directory` as its `--report-dir`."""
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "report.json").unlink(missing_ok=True)
    with (directory / "output.txt").open("w") as output:
        command = [*command, "--report-dir", directory]
        return subprocess.Popen(command, stdout=output, stderr=subprocess.STDOUT)


def read_report(directory: Path) -> Report:
    """A run that ended without a report counts as void, with its last line as the verdict."""
    if (directory / "report.json").exists():
        report: Report = json.loads((directory / "report.json").read_text())
        return report
    last_line = (directory / "output.txt").read_text().strip().rpartition("\n")[2]
    return {"exit_status": VOID_STATUS, "verdict": last_line, "checks": []}


def get_outcome(report: Report) -> str:
    status: int = report["exit_status"]
    return ("pass", "FAIL", "void")[min(status, VOID_STATUS)]


def get_check_value(check: Report) -> float:
    """The report has `null` for no samples and for infinity."""
    return math.inf if check["value"] is None else float(check["value"])


def format_value(value: float) -> str:
    if math.isinf(value):
        return "none"
    return f"{value:,.{0 if value.is_integer() or value >= 100 else 2 if value < 3 else 1}f}"


def format_table(header: list[str], rows: list[list[str]]) -> str:
    lines = [header, ["---"] * len(header), *rows]
    return "".join(f"| {' | '.join(cells)} |\n" for cells in lines)
