"""The lab says why its etcd member did not start.

Trigger: `lab run --store etcd` finds an `etcd` that passes the member's checks, and then exits.
Expected: the lab's error quotes the member's log.
Failure: it waits for 60 s, and reports only that no member answers.
CONTROL=1 gives it no `etcd` that exits, and expects its gateways to start.
"""

import os
import shutil
import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict

CAUSE = "no space left for the log"
SCENARIO = """schema = 1
name = "idle"
theme = "One shop with a call."
seed = 1
run = { warmup_s = 1, duration_s = 1, drain_s = 1, settle_s = 0 }
hubs = { count = 1, app_rtt_ms = 0.2, peer_rtt_ms = 2 }

[link.fiber]
kind = "fiber"
base_rtt_ms = 20
up = { rate_mbit = 20, buffer_ms = 100 }
down = { rate_mbit = 20, buffer_ms = 100 }

[traffic.call]
class = "voice"
service = "realtime"
datagram_bytes = [172, 172]
interval_ms = 20

[[shops]]
group = "all"
count = 1
uplinks = [{ link = "fiber" }]
flows = { call = 1 }
"""

Path(RUN_DIRECTORY, "scenario.toml").write_text(SCENARIO)
if not IS_CONTROL:
    stub = Path(RUN_DIRECTORY, "etcd")
    stub.write_text(
        f'#!/bin/sh\ncase "$*" in *--version) exec {shutil.which("etcd")} --version;; esac\n'
        f"echo {CAUSE} >&2\nexit 3\n"
    )
    stub.chmod(0o755)
# Without CAP_SYS_NICE, the lab uses no real-time priority.
command = ["setpriv", "--bounding-set=-sys_nice", "--inh-caps=-sys_nice", BINARY, "lab", "run"]
output = subprocess.run(
    [*command, "scenario.toml", "--store", "etcd", "--report-dir", "report"],
    cwd=RUN_DIRECTORY,
    env=os.environ | {"PATH": f"{RUN_DIRECTORY}:{os.environ['PATH']}"},
    capture_output=True,
    text=True,
).stderr
expected = "the gateways are ready" if IS_CONTROL else CAUSE
report_verdict(expected in output, f"the lab's log ends with {output[-300:]!r}")
