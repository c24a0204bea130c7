"""Runs values of NESTGATE_VARIANT on a set of cases, and prints one Markdown table.

A cell has the case's metrics in order, each as the mean over the seeds.
"""

import argparse
import json
import os
import statistics
import subprocess
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import tomli_w
from sweep_links import Case, format_scenario

Table = dict[str, Any]
SCENARIOS = Path(__file__).parent.parent / "scenarios"
P99 = {"metric": "voice_added_rtt_p99_ms"}
DELIVERED = {"metric": "voice_delivered_pct"}
GOODPUT = {"metric": "goodput_pct", "direction": "up"}
QUEUE = {"metric": "link_queue_p99_ms", "direction": "up"}
STALL = {"metric": "stall_max_ms", "classes": ["voice"]}
FAIRNESS = {"metric": "fairness_index", "direction": "up", "classes": ["bulk"]}
POOLED = {"over": "pooled"}
SETTLED = {"settled": True}


def set_checks(scenario: Table, *checks: Table) -> Table:
    return scenario | {"check": [check | {"basis": "target", "min": 0} for check in checks]}


def make_link_case(case: Case, *checks: Table, **link_fields: object) -> Table:
    scenario = tomllib.loads(format_scenario(case))
    scenario["link"]["uplink"] |= link_fields
    return set_checks(scenario, *(checks or (P99, GOODPUT)))


def load_case(name: str, *checks: Table, counts: dict[str, int] | None = None) -> Table:
    """`counts` selects groups and sets their sizes."""
    scenario = tomllib.loads((SCENARIOS / f"{name}.toml").read_text())
    if counts:
        groups = [group for group in scenario["shops"] if group["group"] in counts]
        scenario["shops"] = [group | {"count": counts[group["group"]]} for group in groups]
        scenario["fault"] = [
            fault for fault in scenario.get("fault", []) if set(fault["groups"]) <= set(counts)
        ]
    return set_checks(scenario, *checks)


def make_link(kind: str, rtt_ms: float, rate_mbit: float, **direction_fields: object) -> Table:
    direction = {"rate_mbit": rate_mbit, "buffer_ms": 400} | direction_fields
    return {"kind": kind, "base_rtt_ms": rtt_ms, "up": direction, "down": dict(direction)}


def make_two_link_case(
    first: Table, second: Table, *checks: Table, count: int, flows: Table, duration_s: float = 30
) -> Table:
    scenario = tomllib.loads(format_scenario(Case(duration_s=duration_s)))
    scenario["run"]["settle_s"] = 3
    scenario["link"] = {"first": first, "second": second}
    uplinks = [{"link": "first"}, {"link": "second"}]
    scenario["shops"] = [{"group": "shop", "count": count, "uplinks": uplinks, "flows": flows}]
    return set_checks(scenario, *checks)


def make_shared_case() -> Table:
    """20 single-link shops; their upstream falls from 40 to 12 Mbit/s for 10 s."""
    scenario = make_link_case(Case(rtt_ms=20), P99 | SETTLED, GOODPUT | POOLED, rtt_spread_pct=15)
    change = [{"at_s": 10, "up_mbit": 12}, {"at_s": 20, "up_mbit": 40}]
    upstream = {"up_mbit": 40, "down_mbit": 200, "buffer_ms": 200, "change": change}
    scenario["run"]["settle_s"] = 2
    scenario["shops"][0] |= {"count": 20, "uplinks": [{"link": "uplink", "upstream": "isp"}]}
    return scenario | {"upstream": {"isp": upstream}}


def make_controller_cases(trace_directory: Path) -> dict[str, Table]:
    trace = (trace_directory / "home3.trace").resolve()
    return {
        "2 Mbit/s, 20 ms": make_link_case(Case(rate_mbit=2, rtt_ms=20)),
        "20 Mbit/s, 60 ms": make_link_case(Case(duration_s=15)),
        "100 Mbit/s, 20 ms": make_link_case(
            Case(rate_mbit=100, rtt_ms=20, warmup_s=3, duration_s=6)
        ),
        "10 Mbit/s, 600 ms": make_link_case(
            Case(rate_mbit=10, rtt_ms=600, buffer_ms=600, warmup_s=15), QUEUE, GOODPUT
        ),
        "jitter 5 ms": make_link_case(Case(jitter_ms=5, duration_s=15)),
        "loss 1%": make_link_case(Case(loss_pct=1, duration_s=15)),
        "buffer 5 ms": make_link_case(Case(buffer_ms=5, duration_s=15)),
        "rate steps": load_case("stacked-queues", P99 | SETTLED, GOODPUT, counts={"steps": 1}),
        "wandering rate": load_case("stacked-queues", P99, GOODPUT, counts={"varying": 1}),
        "home3 trace": make_link_case(
            Case(rate_mbit=16, buffer_ms=800, trace=trace, duration_s=60)
        ),
        "20 shops, upstream cut": make_shared_case(),
        "reference shop": load_case("reference-shop", P99, GOODPUT, counts={"upload": 1}),
    }


def make_estimator_cases() -> dict[str, Table]:
    late = {"window_s": [240, 300]}
    return {
        "base RTT 60, 400, 60 ms": load_case(
            "traps/base-rtt-change", QUEUE | SETTLED, GOODPUT, counts={"step": 1}
        ),
        "base RTT ramp": load_case("traps/base-rtt-change", P99, GOODPUT, counts={"ramp": 1}),
        "clock drift": load_case("traps/clock-drift", P99, GOODPUT | late),
        "congested return path": load_case(
            "traps/congested-return-path", QUEUE, GOODPUT | {"window_s": [8, 25]}
        ),
        "both directions full": load_case("stacked-queues", P99, GOODPUT, counts={"greedy": 1}),
        "standing shared queue": make_shared_case()
        | {
            "run": {"warmup_s": 8, "duration_s": 90, "drain_s": 30, "settle_s": 2},
            "upstream": {"isp": {"up_mbit": 20, "down_mbit": 200, "buffer_ms": 400}},
        },
    }


def make_coupling_cases() -> dict[str, Table]:
    window = {"window_s": [15, 40]}
    rate = {"metric": "payload_min_kbit", "direction": "up", "classes": ["bulk"]} | window
    checks = FAIRNESS | window, rate | {"groups": ["one-path"]}, rate | {"groups": ["two-paths"]}
    with_calls = load_case("traps/shared-bottleneck", *checks, P99 | window)
    with_calls["traffic"]["call"] = tomllib.loads(format_scenario(Case()))["traffic"]["call"]
    for group in with_calls["shops"]:
        group["flows"]["call"] = 1
    with_spare = load_case("traps/shared-bottleneck", *checks)
    del with_spare["shops"][1]["uplinks"][1]["upstream"]
    return {
        "shared-bottleneck": load_case("traps/shared-bottleneck", *checks),
        "shared-bottleneck with calls": with_calls,
        "second path private": with_spare,
        "equal-shares": load_case(
            "traps/equal-shares", FAIRNESS | window, P99 | window, GOODPUT | POOLED | window
        ),
    }


def make_move_case(change: list[Table], flows: Table, carrier_mbit: float = 10) -> Table:
    """40 shops on two upstreams. `change` applies to the faster one."""
    window = {"window_s": [8, 40]}
    scenario = make_two_link_case(
        make_link("fiber", 20, 30) | {"rtt_spread_pct": 15},
        make_link("lte", 60, 12) | {"rtt_spread_pct": 10},
        P99 | {"window_s": [20, 40]} | POOLED,
        DELIVERED | POOLED,
        {"metric": "path_reversals"},
        {"metric": "upstream_swing_pct", "upstream": "isp", "direction": "up", "bin_ms": 200}
        | window,
        count=40,
        flows=flows,
        duration_s=40,
    )
    scenario["run"]["warmup_s"] = 4
    scenario["traffic"]["transfer"] |= {"rate_mbit": 0.5}
    del scenario["traffic"]["transfer"]["greedy"]
    for uplink, upstream in zip(scenario["shops"][0]["uplinks"], ("isp", "carrier"), strict=True):
        uplink["upstream"] = upstream
    shared = {"down_mbit": 500, "buffer_ms": 200}
    scenario["upstream"] = {
        "isp": shared | {"up_mbit": 20, "change": change},
        "carrier": shared | {"up_mbit": carrier_mbit},
    }
    return scenario


def make_move_cases() -> dict[str, Table]:
    move_checks = DELIVERED | POOLED, {"metric": "path_reversals"}
    mixed = {"call": 1, "transfer": 1}
    jittery = make_link("lte", 40, 4, jitter_ms=8)
    jittery["walk"] = {"every_ms": 300, "max_step_pct": 15, "min_pct": 50, "max_pct": 120}
    flaps = [{"at_s": 5 + 2 * index, "extra_rtt_ms": 80 * (1 - index % 2)} for index in range(16)]
    return {
        "bulk yields": make_move_case([{"at_s": 5, "up_mbit": 8}], mixed),
        "calls must split": make_move_case([{"at_s": 5, "up_mbit": 3.2}], {"call": 1}, 3.5),
        "all must move": set_checks(
            make_move_case([{"at_s": 10, "extra_rtt_ms": 80}], {"call": 1}),
            P99 | SETTLED,
            *move_checks,
        ),
        "route flaps": set_checks(make_move_case(flaps, {"call": 1}), P99 | POOLED, *move_checks),
        "own link collapses": make_two_link_case(
            make_link("fiber", 20, 20) | {"change": [{"at_s": 5, "up_mbit": 0.08}]},
            make_link("lte", 60, 10),
            STALL,
            DELIVERED | POOLED,
            count=20,
            flows={"call": 1},
            duration_s=15,
        ),
        "similar paths": make_two_link_case(
            jittery,
            jittery,
            P99 | POOLED,
            DELIVERED | POOLED,
            {"metric": "path_reversals"},
            GOODPUT | POOLED,
            count=4,
            flows=mixed,
        ),
    }


def make_copy_cases(trace_directory: Path) -> dict[str, Table]:
    second_load = {"metric": "link_mean_kbit", "link_kind": "lte", "direction": "up"} | POOLED
    checks = STALL, DELIVERED | POOLED, P99 | POOLED, second_load
    trace = make_link("fiber", 40, 6)
    trace["up"]["trace"] = str((trace_directory / "Verizon-LTE-short.up").resolve())

    def make_case(first: Table, duration_s: float = 30) -> Table:
        second = make_link("lte", 60, 10)
        return make_two_link_case(
            first, second, *checks, count=10, flows={"call": 1}, duration_s=duration_s
        )

    def make_outage(for_s: float, **fields: object) -> Table:
        fault = {"at_s": 5, "kind": "uplink_blackhole", "link": "first", "direction": "both"}
        faults = [fault | {"for_s": for_s, "spread_s": 1} | fields]
        return make_case(make_link("fiber", 20, 20)) | {"fault": faults}

    return {
        "healthy": make_case(make_link("fiber", 20, 20)),
        "10 s outage": make_outage(10),
        "10 s outage, up only": make_outage(10, direction="up"),
        "100 ms outages": make_outage(0.1, repeat=6, every_s=4),
        "1% random loss": make_case(make_link("fiber", 20, 20, loss_pct=1)),
        "1% random loss, RTT 50 ms": make_case(make_link("fiber", 50, 20, loss_pct=1)),
        "1% loss in bursts of 8": make_case(make_link("fiber", 20, 20, loss_pct=1, loss_burst=8)),
        "Verizon trace": make_case(trace, duration_s=120),
    }


def run_case(binary: Path, mode: str, scenario: Table, variant: str, seed: int) -> list[float]:
    with tempfile.TemporaryDirectory() as directory:
        path = Path(directory) / "scenario.toml"
        path.write_text(tomli_w.dumps(scenario))
        command = [str(binary), "lab", mode, str(path), f"--seed={seed}"]
        command += [f"--report-dir={directory}/report"] + ["--threads=1"] * (mode == "sim")
        environment = os.environ | {"NESTGATE_VARIANT": "" if variant == "main" else variant}
        result = subprocess.run(command, capture_output=True, text=True, env=environment)
        if result.returncode not in (0, 1):
            raise SystemExit(
                f"{variant}: status {result.returncode}\n{result.stdout}{result.stderr}"
            )
        report = json.loads((Path(directory) / "report/report.json").read_text())
    if any(invariant["violation_count"] for invariant in report["invariants"]):
        print(f"{variant}, seed {seed}: {report['verdict']}")
    return [
        float("nan" if check["value"] is None else check["value"]) for check in report["checks"]
    ]


def format_cell(runs: list[list[float]]) -> str:
    means = map(statistics.fmean, zip(*runs, strict=True))
    return " / ".join(f"{mean:.{2 if mean < 1.001 else 1 if mean < 100 else 0}f}" for mean in means)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", help="comma-separated set names or prefixes of case names")
    parser.add_argument("variants", nargs="+", help="values of NESTGATE_VARIANT, or `main`")
    parser.add_argument("--binary", type=Path, default=Path("target/release/nestgate"))
    parser.add_argument("--trace-directory", type=Path, required=True)
    parser.add_argument("--mode", choices=("sim", "run"), default="sim")
    parser.add_argument("--seeds", type=int, default=3)
    parser.add_argument("--jobs", type=int, default=4)
    arguments = parser.parse_args()
    case_sets = {
        "controller": make_controller_cases(arguments.trace_directory),
        "estimator": make_estimator_cases(),
        "coupling": make_coupling_cases(),
        "moves": make_move_cases(),
        "copies": make_copy_cases(arguments.trace_directory),
    }
    selection = tuple(arguments.cases.split(","))
    with ThreadPoolExecutor(arguments.jobs) as executor:
        rows = {
            name: [
                [
                    executor.submit(
                        run_case, arguments.binary, arguments.mode, scenario, variant, seed + 1
                    )
                    for seed in range(arguments.seeds)
                ]
                for variant in arguments.variants
            ]
            for set_name, cases in case_sets.items()
            for name, scenario in cases.items()
            if set_name in selection or name.startswith(selection)
        }
        print(f"| case | {' | '.join(arguments.variants)} |")
        print("| --- " * (len(arguments.variants) + 1) + "|")
        for name, row in rows.items():
            cells = (format_cell([run.result() for run in runs]) for runs in row)
            print(f"| {name} | {' | '.join(cells)} |", flush=True)


if __name__ == "__main__":
    main()
