"""Runs a changed copy of one of the repository's scenarios in the simulator."""

import json
import subprocess
from pathlib import Path

from harness.case import BINARY, RUN_DIRECTORY

SCENARIO_DIRECTORY = Path(__file__).resolve().parents[3] / "scenarios"


def read_scenario(name):
    return (SCENARIO_DIRECTORY / f"{name}.toml").read_text()


def replace_setting(scenario, old, new):
    assert old in scenario, f"set-up failed: the scenario lacks {old!r}"
    return scenario.replace(old, new)


def simulate_checks(scenario, seed):
    """Returns the results of the checks in the text `scenario`, as `report.json` has them."""
    path = Path(RUN_DIRECTORY, "scenario.toml")
    path.write_text(scenario)
    command = [BINARY, "lab", "sim", path, f"--seed={seed}", "--report-dir", RUN_DIRECTORY]
    subprocess.run(command, capture_output=True, check=False)
    return json.loads(Path(RUN_DIRECTORY, "report.json").read_text())["checks"]
