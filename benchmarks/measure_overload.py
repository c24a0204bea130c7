"""Offers a real hub worker, connector worker and leg 2 and 4 times their peak goodput.

It resizes the scenarios of `scenarios/overload/`, whose gateways are slower than real ones.
It needs root and about 32 idle cores.
"""

import argparse
import re
from dataclasses import dataclass
from pathlib import Path

from compare_builds import REPOSITORY, scale_shops
from lab_runner import (
    DEFAULT_BINARY,
    Report,
    format_value,
    get_check_value,
    get_outcome,
    read_report,
    run_lab,
)

# The number of flows of each bulk traffic table in the scenario files.
BULK_FLOW_COUNT = 40
DIRECTION_SHARES = {"stock": 0.6, "prices": 0.4}


@dataclass
class Bottleneck:
    """The size of the runs that saturate one part. `estimate_gbit` only sets the first load."""

    shop_factor: int
    hub_worker_count: int
    connector_worker_count: int
    estimate_gbit: float


BOTTLENECKS = {
    "hub": Bottleneck(4, 1, 6, 3.0),
    "connector": Bottleneck(4, 3, 1, 2.5),
    "leg": Bottleneck(1, 1, 1, 0.17),
}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--bottlenecks", nargs="+", choices=BOTTLENECKS, default=list(BOTTLENECKS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--peak-gbit", type=float, help="use this peak instead of measuring it")
    parser.add_argument("--output-directory", type=Path, default=Path("reports/overload"))
    arguments = parser.parse_args()
    for name in arguments.bottlenecks:
        peak_gbit = arguments.peak_gbit or measure_peak(arguments, name)
        print(f"{name}: peak goodput {peak_gbit:.3f} Gbit/s", flush=True)
        for seed in arguments.seeds:
            report = run_loads(arguments, name, peak_gbit, (2, 4), seed)
            print(f"{name}, seed {seed}: {format_checks(report)}", flush=True)


def measure_peak(arguments: argparse.Namespace, name: str) -> float:
    """Returns the highest goodput under overload, and at 1 and 1.2 times that goodput."""
    report = run_loads(arguments, name, BOTTLENECKS[name].estimate_gbit, (1.5, 3), 0)
    saturated_gbit = get_max_goodput(report)
    report = run_loads(arguments, name, saturated_gbit, (1, 1.2), 0)
    return max(saturated_gbit, get_max_goodput(report))


def get_max_goodput(report: Report) -> float:
    if not report["checks"]:
        raise SystemExit(report["verdict"])
    checks = [check for check in report["checks"] if check["metric"] == "payload_total_gbit"]
    return max(map(get_check_value, checks))


def run_loads(
    arguments: argparse.Namespace,
    name: str,
    peak_gbit: float,
    factors: tuple[float, float],
    seed: int,
) -> Report:
    """Runs a scenario whose two phases offer bulk at `factors` times `peak_gbit`."""
    bottleneck = BOTTLENECKS[name]
    text = (REPOSITORY / f"scenarios/overload/overload-{name}.toml").read_text()
    text = re.sub(r"cpu_speed = .*\n", "", scale_shops(text, bottleneck.shop_factor))
    text = re.sub(r'("payload_total_gbit"\n.*\nmin = ).*', rf"\g<1>{0.9 * peak_gbit:.4f}", text)
    flow_mbit = 1000 * peak_gbit / (BULK_FLOW_COUNT * bottleneck.shop_factor)
    for phase, factor in zip(("2x", "4x"), factors, strict=True):
        for table, share in DIRECTION_SHARES.items():
            pattern = rf"(\[traffic.{table}-{phase}\][^\[]*rate_mbit = ).*"
            text = re.sub(pattern, rf"\g<1>{factor * share * flow_mbit:.3f}", text)
    directory: Path = arguments.output_directory / f"{name}-{factors[0]}-{seed}"
    directory.mkdir(parents=True, exist_ok=True)
    scenario = directory / "scenario.toml"
    scenario.write_text(text)
    options = (
        f"--seed {seed} --shop-processes 4 --hub-workers {bottleneck.hub_worker_count} "
        f"--connector-workers {bottleneck.connector_worker_count}"
    )
    run_lab([arguments.binary, "lab", "run", scenario, *options.split()], directory)
    return read_report(directory)


def format_checks(report: Report) -> str:
    """Lists every check in the scenario's order, and then the verdict."""
    values = [
        f"{check['metric']}={format_value(get_check_value(check))}"
        + ("" if check["holds"] else "(FAIL)")
        for check in report["checks"]
    ]
    return " ".join([get_outcome(report), *values, f"[{report['verdict']}]"])


if __name__ == "__main__":
    main()
