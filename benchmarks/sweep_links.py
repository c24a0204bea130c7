"""Simulates one call and one transfer on one link, over link parameters or capacity traces.

Prints one Markdown table per sweep. Each scenario file stays in the output directory.
"""

import argparse
import json
import os
import random
import re
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path

METRICS = {
    "voice_added_rtt_p99_ms": "voice p99 added (ms)",
    "voice_delivered_pct": "voice delivered (%)",
    "link_load_pct": "link load (%)",
    "goodput_pct": "goodput (%)",
}
# `lab sim` exits with 1 if a check fails, which is a result here, and with 2 if it has no result.
VOID_STATUS = 2
SIMULATION_TIMEOUT_S = 300
TRACE_PACKET_BITS = 12_000
MAX_TRACE_DURATION_S = 120
# The rates of the paced transfer, as percentages of a trace's mean rate.
OFFERED_PERCENTAGES = 10, 25, 40, 60
COMBINATION_COUNT = 30


@dataclass(frozen=True)
class Case:
    """One simulation. Link parameters apply in both directions, and the trace to the uplink."""

    rate_mbit: float = 20
    rtt_ms: float = 60
    buffer_ms: float = 200
    jitter_ms: float = 0
    loss_pct: float = 0
    trace: Path | None = None
    # None is a greedy transfer, and 0 is no transfer.
    transfer_mbit: float | None = None
    direction: str = "up"
    warmup_s: float = 8
    duration_s: float = 30


# Cases by table title and row label.
Sweeps = dict[str, dict[str, Case]]


def make_rate_case(rate_mbit: float, rtt_ms: float) -> Case:
    """Fast links get short runs, as the cost of a simulation is per packet."""
    if rate_mbit < 100:
        return Case(rate_mbit=rate_mbit, rtt_ms=rtt_ms)
    duration_s = 10 if rate_mbit < 1000 else 5
    return Case(rate_mbit=rate_mbit, rtt_ms=rtt_ms, warmup_s=3, duration_s=duration_s)


def make_rtt_case(rtt_ms: float) -> Case:
    """The warm-up is at least 30 round trips."""
    return Case(rtt_ms=rtt_ms, warmup_s=max(8, 30 * rtt_ms / 1000))


def make_combinations(seed: int) -> dict[str, Case]:
    """Draws all parameters at once, to find interactions that the one-parameter sweeps miss."""
    generator = random.Random(seed)
    cases = (
        Case(
            rate_mbit=generator.choice((1, 2, 3, 5, 8, 15, 30, 50)),
            rtt_ms=generator.choice((5, 10, 20, 40, 60, 90, 120)),
            buffer_ms=generator.choice((5, 10, 30, 100, 300, 1000)),
            jitter_ms=generator.choice((0, 0.5, 1, 3, 6)),
            loss_pct=generator.choice((0, 0, 0.1, 0.3, 0.8)),
            direction=generator.choice(("up", "down")),
        )
        for _ in range(COMBINATION_COUNT)
    )
    return {
        f"{case.rate_mbit}, {case.rtt_ms}, {case.buffer_ms}, {case.jitter_ms}, {case.loss_pct}, "
        f"{case.direction}": case
        for case in sorted(cases, key=lambda case: (case.rate_mbit, case.rtt_ms))
    }


def make_link_sweeps(seed: int) -> Sweeps:
    rates = 0.5, 1, 2, 5, 20, 100
    return {
        "Mbit/s at 20 ms": {f"{rate}": make_rate_case(rate, 20) for rate in (*rates, 300, 1000)},
        "Mbit/s at 60 ms": {f"{rate}": make_rate_case(rate, 60) for rate in rates},
        "RTT (ms)": {f"{rtt}": make_rtt_case(rtt) for rtt in (5, 10, 40, 120, 200, 400, 600)},
        "buffer (ms)": {f"{size}": Case(buffer_ms=size) for size in (1, 2, 5, 10, 50, 2000)},
        "jitter (ms)": {f"{jitter}": Case(jitter_ms=jitter) for jitter in (1, 2, 5, 10, 20, 40)},
        "loss (%)": {f"{loss}": Case(loss_pct=loss) for loss in (0.1, 0.5, 1, 2, 5, 10)},
        "Mbit/s, RTT, buffer, jitter, loss, direction": make_combinations(seed),
    }


def make_trace_sweep(trace: Path) -> dict[str, Case]:
    """`trace` has one line per 1,500-byte packet: its departure time in milliseconds."""
    times_ms = trace.read_text().split()
    duration_s = int(times_ms[-1]) / 1000
    rate_mbit = len(times_ms) * TRACE_PACKET_BITS / duration_s / 1e6
    greedy = Case(
        rate_mbit=round(rate_mbit, 1),
        buffer_ms=800,
        trace=trace.resolve(),
        duration_s=min(round(duration_s), MAX_TRACE_DURATION_S),
    )
    paced = {
        f"{percentage}%": replace(greedy, transfer_mbit=round(rate_mbit * percentage / 100, 2))
        for percentage in OFFERED_PERCENTAGES
    }
    return paced | {"greedy": greedy}


def format_scenario(case: Case) -> str:
    link = (
        f"rate_mbit = {case.rate_mbit}, buffer_ms = {case.buffer_ms}, "
        f"jitter_ms = {case.jitter_ms}, loss_pct = {case.loss_pct}"
    )
    trace = f", trace = {json.dumps(str(case.trace))}" if case.trace else ""
    source = f"rate_mbit = {case.transfer_mbit}" if case.transfer_mbit else "greedy = true"
    transfer = "" if case.transfer_mbit == 0 else ", transfer = 1"
    direction = f'direction = "{case.direction}"'
    return f"""\
schema = 1
name = "sweep"
theme = "One call and one transfer share one link."
seed = 1
run = {{ warmup_s = {case.warmup_s}, duration_s = {case.duration_s}, drain_s = 30, settle_s = 0 }}
hubs = {{ count = 2, app_rtt_ms = 0.2, peer_rtt_ms = 2 }}
shops = [{{ group = "shop", count = 1, uplinks = [{{ link = "uplink" }}], \
flows = {{ call = 1{transfer} }} }}]
check = [
    {{ basis = "brief", metric = "voice_added_rtt_p99_ms", max = 30 }},
    {{ basis = "brief", metric = "voice_delivered_pct", min = 99 }},
    {{ basis = "target", metric = "link_load_pct", {direction}, min = 85 }},
    {{ basis = "target", metric = "goodput_pct", {direction}, min = 78 }},
]

[link.uplink]
kind = "lte"
base_rtt_ms = {case.rtt_ms}
up = {{ {link}{trace} }}
down = {{ {link} }}

[traffic]
call = {{ class = "voice", service = "realtime", datagram_bytes = 172, interval_ms = 20 }}
transfer = {{ class = "bulk", service = "reliable", {direction}, file_kb = 4000000, {source} }}
"""


def run_case(binary: Path, case: Case, scenario_path: Path) -> list[str]:
    """Returns the formatted value of each of `METRICS`."""
    scenario_path.write_text(format_scenario(case))
    with tempfile.TemporaryDirectory() as directory:
        command = [binary, "lab", "sim", scenario_path, "--threads=1", f"--report-dir={directory}"]
        result = subprocess.run(
            list(map(str, command)), capture_output=True, text=True, timeout=SIMULATION_TIMEOUT_S
        )
        if not 0 <= result.returncode < VOID_STATUS:
            raise SystemExit(f"{scenario_path}: exit status {result.returncode}\n{result.stderr}")
        report = json.loads((Path(directory) / "report.json").read_text())
    if any(invariant["violation_count"] for invariant in report["invariants"]):
        raise SystemExit(f"{scenario_path}: {report['verdict']}")
    values = {check["metric"]: check["value"] for check in report["checks"]}
    return ["none" if values[metric] is None else f"{values[metric]:.1f}" for metric in METRICS]


def make_table(binary: Path, title: str, cases: dict[str, Case], directory: Path, jobs: int) -> str:
    """Runs each case with and without its transfer. The latter is the link's own delay."""

    def make_row(label: str) -> list[str]:
        stem = re.sub(r"[^\w.]+", "-", f"{title}-{label}".lower()).strip("-")
        case = cases[label]
        loaded = run_case(binary, case, directory / f"{stem}.toml")
        idle = run_case(binary, replace(case, transfer_mbit=0), directory / f"{stem}-idle.toml")
        return [label, *loaded, *idle[:2]]

    header = [title, *METRICS.values(), "call alone: p99 (ms)", "call alone: delivered (%)"]
    with ThreadPoolExecutor(jobs) as executor:
        rows = [header, ["---:"] * len(header), *executor.map(make_row, cases)]
    return "".join(f"| {' | '.join(row)} |\n" for row in rows)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/nestgate"))
    parser.add_argument("--traces", type=Path, nargs="+", help="sweep the load on these instead")
    parser.add_argument("--seed", type=int, default=1, help="the seed of the combinations")
    parser.add_argument("--jobs", type=int, default=os.cpu_count(), help="concurrent simulations")
    parser.add_argument("--output-directory", type=Path, default=Path("reports/sweeps"))
    arguments = parser.parse_args()
    trace_sweeps = {trace.name: make_trace_sweep(trace) for trace in arguments.traces or []}
    directory = arguments.output_directory
    directory.mkdir(parents=True, exist_ok=True)
    binary = arguments.binary.resolve()
    if not binary.is_file():
        parser.error(f"{binary} does not exist; run `cargo build --release` or set --binary")
    for title, cases in (trace_sweeps or make_link_sweeps(arguments.seed)).items():
        print(make_table(binary, title, cases, directory, arguments.jobs), flush=True)


if __name__ == "__main__":
    main()
