"""Finds the largest number of shops that hubs and connectors carry on given cores.

A load is carried if 99% of its payload and voice is delivered, no payment fails and the lab's
invariants hold. The largest is reported twice: with voice within 30 ms, and at any delay.
"""

import argparse
import re
import tomllib
from dataclasses import dataclass
from pathlib import Path

from compare_builds import REPOSITORY, find_check, scale_shops
from datacenter_cores import run_confined_lab
from lab_runner import DEFAULT_BINARY, VOID_STATUS, Report, get_check_value, read_report

# The scenario that has the links, traffic and shops of each mix.
MIXES = {"fleet": "scenarios/hub-share.toml", "calls": "scenarios/failover-storm.toml"}
NESTGATE_STACK = "coupled"
MIN_DELIVERED_PCT = 99
MAX_VOICE_MS = 30
# nestgate's accepted bytes must arrive within this time after the traffic. The lab would wait much
# longer for late ones, so a run that has not ended after its timeout is stopped.
DRAIN_S = 6
END_TIMEOUT_S = DRAIN_S + 8
PEER_END_TIMEOUT_S = 120
# The other shops of nestgate run in the lab's threads. A peer's shops are all processes.
SHOP_PROCESS_COUNT = 4
# The invariants that any tunnel owes: intact streams, and intact datagrams at the right flow. The
# others are nestgate's own promises, or need its logs.
PEER_INVARIANTS = (1, 7)

SCENARIO_TAIL = """
[run]
warmup_s = {warmup_s}
duration_s = {duration_s}
drain_s = {drain_s}
settle_s = 2

[hubs]
count = 1
sites = 1
rate_mbit = 100000
app_rtt_ms = 0.2
peer_rtt_ms = 2

[connectors]
count = {connector_count}

[[policy]]
version = 1
deny = {{}}

[[check]]
basis = "brief"
metric = "voice_added_rtt_p99_ms"
max = {max_voice_ms}

[[check]]
basis = "brief"
metric = "voice_delivered_pct"
over = "pooled"
min = {min_delivered_pct}

[[check]]
basis = "brief"
metric = "payments_failed"
max = 0
"""


@dataclass(frozen=True)
class Result:
    """The offered load of one run, and its outcome."""

    gbit: float = 0
    is_delivered: bool = False
    has_timely_voice: bool = False


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binaries", nargs="+", type=Path, default=[DEFAULT_BINARY])
    parser.add_argument("--stacks", nargs="+", default=[NESTGATE_STACK], help="as in `lab run`")
    parser.add_argument("--mix", choices=MIXES, default="fleet")
    parser.add_argument("--cores", type=int, default=4, help="for hubs and connectors together")
    parser.add_argument("--connectors", type=int, default=2, help="each has one worker")
    parser.add_argument("--shops", type=int, default=200, help="the first load")
    parser.add_argument("--step", type=int, default=20, help="the shops that each run adds")
    parser.add_argument("--max-shops", type=int, default=10_000, help="the last load")
    parser.add_argument("--warmup-s", type=int, default=10)
    parser.add_argument("--duration-s", type=int, default=8)
    parser.add_argument("--rounds", type=int, default=3, help="series per binary and stack")
    parser.add_argument("--output-directory", type=Path, default=Path("reports/capacity"))
    arguments = parser.parse_args()
    for _ in range(arguments.rounds):
        for binary in arguments.binaries:
            for stack in arguments.stacks:
                print(f"{binary} {stack}, {arguments.cores} cores:", flush=True)
                print_capacities(arguments, binary, stack)


def print_capacities(arguments: argparse.Namespace, binary: Path, stack: str) -> None:
    """Raises the load until it is not carried."""
    timely_load = any_load = f"under {arguments.shops} shops"
    for shop_count in range(arguments.shops, arguments.max_shops + 1, arguments.step):
        result = run_load(arguments, binary, stack, shop_count)
        if not result.is_delivered:
            break
        any_load = f"{shop_count} shops, {result.gbit:.2f} Gbit/s"
        timely_load = any_load if result.has_timely_voice else timely_load
    print(f"  voice within {MAX_VOICE_MS} ms: {timely_load}; any delay: {any_load}", flush=True)


def run_load(arguments: argparse.Namespace, binary: Path, stack: str, shop_count: int) -> Result:
    directory = arguments.output_directory / f"{stack}-{shop_count}"
    directory.mkdir(parents=True, exist_ok=True)
    is_nestgate = stack == NESTGATE_STACK
    tail = SCENARIO_TAIL.format(
        warmup_s=arguments.warmup_s,
        duration_s=arguments.duration_s,
        drain_s=DRAIN_S,
        connector_count=arguments.connectors if is_nestgate else 1,
        max_voice_ms=MAX_VOICE_MS,
        min_delivered_pct=MIN_DELIVERED_PCT,
    )
    scenario_text = build_mix(arguments.mix, shop_count) + tail
    (directory / "scenario.toml").write_text(scenario_text)
    # A peer's server gets one thread for each of its cores.
    threads = [f"{name}={arguments.cores}" for name in ("GOMAXPROCS", "TOKIO_WORKER_THREADS")]
    options = f"--stack {stack} --hub-workers 1 --connector-workers 1"
    if is_nestgate:
        options += f" --shop-processes {SHOP_PROCESS_COUNT}"
    busy_core_count = run_confined_lab(
        ["env", *threads, binary, "lab", "run", directory / "scenario.toml", *options.split()],
        directory,
        arguments.cores,
        (arguments.warmup_s, arguments.warmup_s + arguments.duration_s),
        END_TIMEOUT_S if is_nestgate else PEER_END_TIMEOUT_S,
    )
    if busy_core_count is None:
        print(f"  {shop_count} shops: no result, see {directory / 'output.txt'}", flush=True)
        return Result()
    (directory / "history.bin").unlink(missing_ok=True)
    report = read_report(directory)
    if not report["checks"]:
        print(f"  {shop_count} shops: {report['verdict']}", flush=True)
        return Result()
    result, description = evaluate_run(report, compute_offered_gbit(scenario_text), is_nestgate)
    print(f"  {shop_count} shops: {description}, {busy_core_count:.2f} busy", flush=True)
    return result


def build_mix(mix: str, shop_count: int) -> str:
    """Returns the header, links, traffic and scaled shops of the mix's scenario."""
    text = (REPOSITORY / MIXES[mix]).read_text()
    total_count = sum(group["count"] for group in tomllib.loads(text)["shops"])
    header, *tables = re.split(r"(?m)^(?=\[)", scale_shops(text, shop_count / total_count))
    prefixes = ("[link.", "[traffic.", "[[shops]]")
    return header + "".join(table for table in tables if table.startswith(prefixes))


def compute_offered_gbit(scenario_text: str) -> float:
    """The scheduled payload of streams and of both directions of calls. Payments are negligible."""
    scenario = tomllib.loads(scenario_text)
    rates_mbit: dict[str, float] = {
        name: 2 * traffic["datagram_bytes"][0] * 8e-3 / traffic["interval_ms"]
        if traffic["class"] == "voice"
        else traffic.get("rate_mbit", 0)
        for name, traffic in scenario["traffic"].items()
    }
    total_mbit: float = sum(
        group["count"] * flow_count * rates_mbit[name]
        for group in scenario["shops"]
        for name, flow_count in group["flows"].items()
    )
    return total_mbit / 1e3


def evaluate_run(report: Report, offered_gbit: float, is_nestgate: bool) -> tuple[Result, str]:
    """Returns the result and its description, which says if the lab was late or dropped packets."""
    voice, voice_delivery, payments = (
        find_check(report, {"metric": metric})
        for metric in ("voice_added_rtt_p99_ms", "voice_delivered_pct", "payments_failed")
    )
    figures = report["figures"]
    delivered_pct = 100 * figures["payload_gbit"] / offered_gbit
    faults = [
        f"invariant {invariant['number']} violated"
        for invariant in report["invariants"]
        if invariant["violation_count"] and (is_nestgate or invariant["number"] in PEER_INVARIANTS)
    ] + [f"{check['metric']} failed" for check in (voice_delivery, payments) if not check["holds"]]
    is_delivered = delivered_pct >= MIN_DELIVERED_PCT and not faults
    if report["exit_status"] == VOID_STATUS:
        faults.append(f"void with the lab {report['harness']['lateness_p99_ms']:.1f} ms late")
    cores = "+".join(f"{figures['cores'].get(role, 0):.2f}" for role in ("hub", "connector"))
    description = ", ".join(
        [
            f"{delivered_pct:.1f}%",
            f"voice {get_check_value(voice):.0f} ms",
            *faults,
            f"{cores} cores",
        ]
    )
    return Result(offered_gbit, is_delivered, voice["holds"]), description


if __name__ == "__main__":
    main()
