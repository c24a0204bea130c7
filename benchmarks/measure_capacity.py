"""Finds the largest number of shops that hubs and connectors carry on given cores.

A load is carried if 99% of its payload and voice is delivered, no flow is reset, no payment fails
and the lab's invariants hold. Each run prints its verdict and the millicores per shop of each role.
"""

import argparse
import shutil
from dataclasses import dataclass
from pathlib import Path

from capacity_mixes import (
    DRAIN_S,
    MAX_VOICE_MS,
    MIN_DELIVERED_PCT,
    MIXES,
    Table,
    build_scenario,
    compute_offered_gbit,
    format_toml,
)
from compare_builds import find_check
from datacenter_cores import CoreUsage, Layout, run_confined_lab
from lab_runner import DEFAULT_BINARY, VOID_STATUS, Report, get_check_value, read_report

NESTGATE_STACK = "coupled"
VOICE_METRIC = "voice_added_rtt_p99_ms"
# The capacity is reported for each of these limits on the worst call's added round trip.
VOICE_LIMITS_MS = (15, MAX_VOICE_MS, float("inf"))
# The lab would wait long for late bytes, so a run that has not ended after its timeout is stopped.
END_TIMEOUT_S = DRAIN_S + 8
PEER_END_TIMEOUT_S = 120
# The other shops of nestgate run in the lab's threads. A peer's shops are all processes.
SHOP_PROCESS_COUNT = 4
# The invariants that any tunnel owes: intact streams, and intact datagrams at the right flow. The
# others are nestgate's own promises, or need its logs.
PEER_INVARIANTS = (1, 7)


@dataclass(frozen=True)
class Subject:
    """What one series measures."""

    binary: Path
    stack: str
    layout: Layout


@dataclass(frozen=True)
class Result:
    """The offered load of a run that carried it, and its worst call."""

    shop_count: int
    gbit: float
    voice_ms: float


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", nargs="+", type=Path, default=[DEFAULT_BINARY])
    parser.add_argument("--stacks", nargs="+", default=[NESTGATE_STACK], help="as in `lab run`")
    parser.add_argument(
        "--layouts",
        nargs="+",
        type=Layout.parse,
        default=[Layout.parse("hub,connector,connector,interrupts")],
        help="what runs on each core, as in hub+hub+interrupts,connector",
    )
    parser.add_argument("--mix", choices=MIXES, default="fleet")
    parser.add_argument("--loss-pct", type=float, default=0, help="the least loss of each uplink")
    parser.add_argument("--shops", type=int, default=240, help="the first load")
    parser.add_argument(
        "--step", type=int, default=40, help="the shops between two loads; 0 runs only the first"
    )
    parser.add_argument("--max-runs", type=int, default=20, help="per series")
    parser.add_argument("--warmup-s", type=int, default=10)
    parser.add_argument("--duration-s", type=int, default=6)
    parser.add_argument("--rounds", type=int, default=3, help="series per binary, stack and layout")
    parser.add_argument("--output-directory", type=Path, default=Path("reports/capacity"))
    arguments = parser.parse_args()
    subjects = [
        Subject(binary, stack, layout)
        for layout in arguments.layouts
        for stack in arguments.stacks
        for binary in arguments.binaries
    ]
    for subject in subjects * arguments.rounds:
        print(
            f"{subject.binary} {subject.stack}, {arguments.mix}, {arguments.loss_pct:g}% loss,"
            f" {subject.layout}:",
            flush=True,
        )
        if arguments.step:
            print_capacities(search_capacity(arguments, subject), len(subject.layout.cores))
        else:
            run_load(arguments, subject, arguments.shops)


def search_capacity(arguments: argparse.Namespace, subject: Subject) -> list[Result]:
    """Raises the load until it is not carried. If the first is not, lowers it until one is."""
    results: dict[int, Result | None] = {}
    shop_count = arguments.shops
    while shop_count > 0 and shop_count not in results and len(results) < arguments.max_runs:
        results[shop_count] = run_load(arguments, subject, shop_count)
        shop_count += arguments.step if results[shop_count] else -arguments.step
    return [result for result in results.values() if result]


def print_capacities(results: list[Result], core_count: int) -> None:
    parts = []
    for limit_ms in VOICE_LIMITS_MS:
        timely_results = (result for result in results if result.voice_ms <= limit_ms)
        best = max(timely_results, key=lambda result: result.shop_count, default=None)
        load = (
            f"{best.shop_count} shops, {best.gbit / core_count:.2f} Gbit/s a core" if best else "-"
        )
        parts.append(f"{limit_ms:g} ms: {load}")
    print(f"  capacity with voice within {'; '.join(parts)}", flush=True)


def run_load(arguments: argparse.Namespace, subject: Subject, shop_count: int) -> Result | None:
    """Prints the outcome of one run. Returns `None` if the load was not carried."""
    directory = arguments.output_directory / f"{subject.stack}-{arguments.mix}-{shop_count}"
    shutil.rmtree(directory, ignore_errors=True)
    directory.mkdir(parents=True)
    layout, is_nestgate = subject.layout, subject.stack == NESTGATE_STACK
    scenario = build_scenario(
        arguments.mix,
        shop_count,
        arguments.loss_pct,
        (layout.count_role("hub"), layout.count_role("connector")) if is_nestgate else (1, 1),
        (arguments.warmup_s, arguments.duration_s),
    )
    scenario_path = directory / "scenario.toml"
    scenario_path.write_text(format_toml(scenario))
    # A peer's server gets one thread for each of its cores.
    threads = [f"{name}={len(layout.cores)}" for name in ("GOMAXPROCS", "TOKIO_WORKER_THREADS")]
    options = f"--stack {subject.stack} --hub-workers 1 --connector-workers 1"
    if is_nestgate:
        options += f" --shop-processes {SHOP_PROCESS_COUNT}"
    usage = run_confined_lab(
        ["env", *threads, subject.binary, "lab", "run", scenario_path, *options.split()],
        directory,
        layout,
        (arguments.warmup_s, arguments.warmup_s + arguments.duration_s),
        END_TIMEOUT_S if is_nestgate else PEER_END_TIMEOUT_S,
    )
    (directory / "history.bin").unlink(missing_ok=True)
    report = read_report(directory)
    if not usage:
        raise SystemExit(f"error: the lab did not start: {report['verdict']}")
    result, outcome = None, f"NOT CARRIED, no report after {report['verdict'][-40:]!r}"
    if report["checks"]:
        result, outcome = evaluate_run(report, scenario, is_nestgate)
    print(f"  {shop_count} shops: {outcome}; {format_usage(usage, shop_count)}", flush=True)
    return result


def evaluate_run(report: Report, scenario: Table, is_nestgate: bool) -> tuple[Result | None, str]:
    """Returns the result and its description, which says if the lab was late or dropped packets."""
    offered_gbit = compute_offered_gbit(scenario)
    delivered_pct = 100 * report["figures"]["payload_gbit"] / offered_gbit
    voice_ms = get_check_value(find_check(report, {"metric": VOICE_METRIC}))
    faults = [
        f"invariant {invariant['number']} violated"
        for invariant in report["invariants"]
        if invariant["violation_count"] and (is_nestgate or invariant["number"] in PEER_INVARIANTS)
    ] + [
        f"{check['metric']} failed"
        for check in report["checks"]
        if not check["holds"] and check["metric"] != VOICE_METRIC
    ]
    is_carried = delivered_pct >= MIN_DELIVERED_PCT and not faults
    if report["exit_status"] == VOID_STATUS:
        harness = report["harness"]
        lateness_ms, drop_count = harness["lateness_p99_ms"], harness["dropped_packet_count"]
        faults.append(f"void (lab {lateness_ms:.1f} ms late, {drop_count} drops)")
    parts = [
        "carried" if is_carried else "NOT CARRIED",
        f"{delivered_pct:.1f}% of {offered_gbit:.2f} Gbit/s",
        f"voice {voice_ms:.1f} ms",
    ]
    shop_count = sum(group["count"] for group in scenario["shops"])
    result = Result(shop_count, offered_gbit, voice_ms) if is_carried else None
    return result, ", ".join(parts + faults)


def format_usage(usage: CoreUsage, shop_count: int) -> str:
    costs = [f"{role} {1e3 * cores / shop_count:.2f}" for role, cores in usage.roles.items()]
    total = 1e3 * sum(usage.roles.values()) / shop_count
    return (
        f"mc a shop: {' + '.join(costs)} = {total:.2f};"
        f" lab {usage.lab:.1f}, steal {usage.steal:.2f} cores"
    )


if __name__ == "__main__":
    main()
