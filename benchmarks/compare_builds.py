"""Runs benchmark cases under each binary in turn, and prints one line of figures per run."""

import argparse
import re
from dataclasses import dataclass, field
from pathlib import Path

from lab_runner import (
    DEFAULT_BINARY,
    Report,
    format_value,
    get_check_value,
    get_outcome,
    read_report,
    run_lab,
)

REPOSITORY = Path(__file__).resolve().parent.parent
# Some kernels suspend a real-time thread that saturates its core for 50 ms each second.
NORMAL_PRIORITY = "setpriv --bounding-set -sys_nice --inh-caps -sys_nice"

# A figure is the value of the scenario's first check that has these fields.
CheckFields = dict[str, object]
VOICE: CheckFields = {"metric": "voice_added_rtt_p99_ms"}
STALL: CheckFields = {"metric": "stall_max_ms"}


@dataclass
class Case:
    """A scenario file, the options of `lab run`, and the checks to print."""

    scenario: str
    options: str = ""
    checks: dict[str, CheckFields] = field(default_factory=lambda: {"voice_ms": VOICE})
    # Scales the number of shops in each group.
    shop_fraction: float = 1
    # A command that executes the lab.
    wrapper: str = ""


def get_benchmark_path(name: str) -> str:
    return f"benchmarks/scenarios/{name}.toml"


HUB_SHARE = "scenarios/hub-share.toml"
HUB_SHARE_FIFTH = get_benchmark_path("hub-share-fifth")
ONE_WORKER_EACH = "--hub-workers 1 --connector-workers 1"
PAYMENT_CHECKS: dict[str, CheckFields] = {
    "voice_ms": VOICE,
    "payment_ms": {"metric": "payment_added_p99_ms"},
}
CASES = {
    "reference-shop": Case(
        "scenarios/reference-shop.toml",
        checks={
            "voice_ms": VOICE,
            "upload_voice_ms": {**VOICE, "groups": ["upload"]},
            "goodput_pct": {"metric": "goodput_pct"},
            "voice_stall_ms": STALL,
        },
    ),
    "hub-faults": Case(
        "scenarios/hub-faults.toml",
        "--store etcd",
        {
            "voice_ms": {**VOICE, "settled": True},
            "fiber_stall_ms": {**STALL, "groups": ["fiber"]},
            "stall_ms": STALL,
            "resets": {"metric": "flow_resets"},
        },
    ),
    "hub-share-fifth": Case(HUB_SHARE_FIFTH, ONE_WORKER_EACH),
    **{
        f"hub-share-{percent}": Case(
            HUB_SHARE, f"{ONE_WORKER_EACH} --basis brief", shop_fraction=percent / 100
        )
        for percent in (40, 55)
    },
    "single-flow": Case(get_benchmark_path("single-flow"), wrapper=NORMAL_PRIORITY),
    **{
        f"hub-share-{hubs}-{connectors}": Case(
            HUB_SHARE,
            f"--shop-processes 20 --hub-workers {hubs} --connector-workers {connectors}",
        )
        for hubs, connectors in ((1, 2), (2, 2), (2, 3))
    },
    **{
        f"{name}-{count}": Case(
            get_benchmark_path(name), f"--{name} {count}", wrapper=NORMAL_PRIORITY
        )
        for name in ("hub-workers", "connector-workers")
        for count in (1, 4)
    },
    "voice-only": Case(get_benchmark_path("voice-only")),
    "first-request": Case(get_benchmark_path("first-request"), checks=PAYMENT_CHECKS),
    "short-connections": Case(
        get_benchmark_path("short-connections"), "--connector-workers 4", PAYMENT_CHECKS
    ),
    **{
        stack: Case(HUB_SHARE_FIFTH, f"--stack {stack}")
        for stack in ("wireguard", "wireguard-go", "mptcp")
    },
    # The cheapest number of threads that carries the load (journal/baseline.md).
    "wireguard-go-2-threads": Case(
        HUB_SHARE_FIFTH, "--stack wireguard-go", wrapper="env GOMAXPROCS=2"
    ),
}
DEFAULT_CASES = [
    "reference-shop",
    "hub-faults",
    "hub-share-fifth",
    "hub-share-40",
    "hub-share-55",
    "single-flow",
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", nargs="+", type=Path, default=[DEFAULT_BINARY])
    parser.add_argument("--cases", nargs="+", choices=CASES, default=DEFAULT_CASES, metavar="CASE")
    parser.add_argument("--rounds", type=int, default=3, help="runs per case and binary")
    parser.add_argument("--output-directory", type=Path, default=Path("reports/builds"))
    arguments = parser.parse_args()
    for round_index in range(arguments.rounds):
        for name in arguments.cases:
            for binary_index, binary in enumerate(arguments.binaries):
                directory = arguments.output_directory / f"{name}-{binary_index}-{round_index}"
                report = run_case(CASES[name], binary, directory)
                label = f"{name} {binary}" if len(arguments.binaries) > 1 else name
                print(f"{label}: {format_run(CASES[name], report)}", flush=True)


def run_case(case: Case, binary: Path, directory: Path) -> Report:
    directory.mkdir(parents=True, exist_ok=True)
    scenario = directory / "scenario.toml"
    scenario.write_text(scale_shops((REPOSITORY / case.scenario).read_text(), case.shop_fraction))
    run_lab(
        [*case.wrapper.split(), binary, "lab", "run", scenario, *case.options.split()], directory
    )
    return read_report(directory)


def scale_shops(scenario_text: str, fraction: float) -> str:
    """Multiplies each group's `count`, and the least `payload_total_gbit`, by `fraction`."""
    scenario_text = re.sub(
        r"(group = .*\ncount = )(\d+)",
        lambda match: f"{match[1]}{round(int(match[2]) * fraction)}",
        scenario_text,
    )
    return re.sub(
        r'("payload_total_gbit"\nmin = )([\d.]+)',
        lambda match: f"{match[1]}{float(match[2]) * fraction:g}",
        scenario_text,
    )


def format_run(case: Case, report: Report) -> str:
    """A void run keeps its figures. A run without a report has only the lab's last line."""
    if not report["checks"]:
        return str(report["verdict"])
    figures = report["figures"]
    values = {
        "lateness_ms": report["harness"]["lateness_p99_ms"],
        **{
            f"invariant_{invariant['number']}_violations": invariant["violation_count"]
            for invariant in report["invariants"]
            if invariant["violation_count"]
        },
        **{name: get_check_value(find_check(report, key)) for name, key in case.checks.items()},
        "gbit": figures["payload_gbit"],
        "per_hub_core": figures["gbit_per_hub_core"],
        "per_datacenter_core": figures["gbit_per_datacenter_core"],
        "hub_kpps_per_core": (figures["packets_per_s_per_hub_core"] or 0) / 1e3,
    }
    pairs = [f"{name}={format_value(float(value or 0))}" for name, value in values.items()]
    peaks = "/".join(f"{figures['peak_rss_mb'][role]:.1f}" for role in ("shop", "hub", "connector"))
    return " ".join([get_outcome(report), *pairs, f"rss_mb={peaks}"])


def find_check(report: Report, fields: CheckFields) -> Report:
    checks: list[Report] = report["checks"]
    return next(check for check in checks if fields.items() <= check.items())


if __name__ == "__main__":
    main()
