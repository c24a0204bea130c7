"""Shops with one uplink and one call each, for benchmarks of the traffic beside a call."""

import json
import statistics
import sys
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from lab_topology import Lab

APPLICATIONS_DIRECTORY = Path(__file__).resolve().parent.parent / "tests/applications"
VOICE_PROGRAM = "chrt", "--fifo", 3, sys.executable, APPLICATIONS_DIRECTORY / "voice_probe.py"
SCENARIO = """
schema = 1
name = "calls"
seed = {seed}
run = {{ warmup_s = 1, duration_s = 1, drain_s = 1, settle_s = 1 }}
hubs = {{ count = 1, sites = 1, rate_mbit = 10000, app_rtt_ms = 0, peer_rtt_ms = 2 }}
shops = [{{ group = "shops", count = {shop_count}, uplinks = [{{ link = "wan" }}], flows = {{}} }}]
policy = [{{ version = 1, deny = {{}} }}]

[link.wan]
kind = "{kind}"
base_rtt_ms = {rtt_ms}
up = {{ rate_mbit = {rate_mbit}, {impairments} }}
down = {{ rate_mbit = {rate_mbit}, {impairments} }}
"""


@dataclass
class Uplink:
    kind: str
    rate_mbit: float
    rtt_ms: float
    jitter_ms: float = 0
    buffer_ms: float = 800
    loss_pct: float = 0


@dataclass
class CallResult:
    """The delays are round-trip times less the uplink's own."""

    p99_delay_ms: float
    max_delay_ms: float
    delivered_pct: float


def start_topology(lab: Lab, shop_count: int, uplink: Uplink, seed: int) -> None:
    fields = vars(uplink)
    impairments = ", ".join(f"{it} = {fields[it]}" for it in ("jitter_ms", "buffer_ms", "loss_pct"))
    scenario = lab.directory / "scenario.toml"
    scenario.write_text(
        SCENARIO.format(shop_count=shop_count, seed=seed, impairments=impairments, **fields)
    )
    lab.start_topology(scenario)


def start_shops(lab: Lab, shop_count: int, uplink: Uplink, seed: int = 1) -> None:
    """Starts the topology, and the server that echoes calls."""
    start_topology(lab, shop_count, uplink, seed)
    port = lab.class_ports["voice"]
    lab.start_server(port, *VOICE_PROGRAM, "echo", lab.application_address, port)


def start_call(
    lab: Lab, node: str, base_rtt_ms: float, warmup_s: int, duration_s: int
) -> Callable[[], CallResult]:
    """Returns a function that waits for the end of the call."""
    timing = "--warmup-s", warmup_s, "--duration-s", duration_s
    destination = lab.application_address, lab.class_ports["voice"]
    caller = lab.start_program(node, *VOICE_PROGRAM, *timing, "caller", *destination)

    def wait_for_result() -> CallResult:
        call = json.loads(caller.wait_for_success())
        delays_ms = [rtt_ms - base_rtt_ms for rtt_ms in call["rtts_ms"]] or [float("inf")] * 2
        delivered_pct = 100 * len(call["rtts_ms"]) / call["sent_count"]
        return CallResult(statistics.quantiles(delays_ms, n=100)[-1], max(delays_ms), delivered_pct)

    return wait_for_result


def parse_iperf3_mbit(report_text: str) -> float:
    """Returns the receiver's rate in the output of `iperf3 --json`."""
    return float(json.loads(report_text)["end"]["sum_received"]["bits_per_second"]) / 1e6
