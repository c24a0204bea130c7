"""Measures how long the first routed TCP upload of a shop needs to reach 20 Mbit/s."""

import argparse
import json
import math
import tempfile
import time
from pathlib import Path

from call_lab import Uplink, start_call, start_shops
from lab_runner import DEFAULT_BINARY, format_table, format_value
from lab_topology import Lab
from routed_senders import FIRST_SENDER_PORT

UPLINK = Uplink("lte", rate_mbit=50, rtt_ms=60)
TARGET_MBIT = 20
INTERVAL_S = 0.2
DURATION_S = 10
# The call starts this long before the upload, so that the path already carries it.
CALL_LEAD_S = 2


def measure_startup_s(lab: Lab, index: int, has_call: bool) -> float:
    """Returns the end of the first interval in which the receiver gets `TARGET_MBIT`."""
    lan, port = f"lan-{index}", FIRST_SENDER_PORT + index
    options = "--json", "--port", port, "--interval", INTERVAL_S
    lab.start_server(port, "iperf3", "--server", "--one-off", *options)
    if has_call:
        start_call(lab, lan, UPLINK.rtt_ms, CALL_LEAD_S, DURATION_S)
        time.sleep(CALL_LEAD_S)
    client = "iperf3", "--client", lab.application_address, "--get-server-output", *options
    program = lab.start_program(lan, *client, "--congestion", "cubic", "--time", DURATION_S)
    intervals = json.loads(program.wait_for_success())["server_output_json"]["intervals"]
    totals = (interval["sum"] for interval in intervals)
    ends_s = (it["end"] for it in totals if it["bits_per_second"] >= TARGET_MBIT * 1e6)
    return float(next(ends_s, math.inf))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=DEFAULT_BINARY)
    parser.add_argument("--rounds", type=int, default=3, help="each uses two new shops")
    arguments = parser.parse_args()
    rows = []
    with tempfile.TemporaryDirectory() as directory, Lab(arguments.binary, Path(directory)) as lab:
        start_shops(lab, 2 * arguments.rounds, UPLINK)
        for index in range(0, 2 * arguments.rounds, 2):
            times_s = measure_startup_s(lab, index, False), measure_startup_s(lab, index + 1, True)
            rows.append(list(map(format_value, times_s)))
    print(format_table(["alone (s)", "beside a call (s)"], rows))


if __name__ == "__main__":
    main()
