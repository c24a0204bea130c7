"""The lab's invariant 5 excuses only a sending gateway that is killed or frozen.

Trigger: `lab run` upgrades the connector during a call. A firewall rule in the lab's namespaces
drops the ICMP errors in the data centre, so the sender there learns of no
datagram that expires in the upgrade. CONTROL=1 upgrades the shop instead.
Expected: the report counts violations of invariant 5.
Failure: it counts none, although its own `voice_unaccounted_pct` shows the silent discards.
"""

import contextlib
import json
import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict

FAULT_KIND = "shop_upgrade" if IS_CONTROL else "connector_upgrade"
SCENARIO = f"""schema = 1
name = "silent-discards"
theme = "A gateway is upgraded during a call."
seed = 1
run = {{ warmup_s = 6, duration_s = 8, drain_s = 4, settle_s = 1 }}
hubs = {{ count = 2, app_rtt_ms = 0.2, peer_rtt_ms = 2 }}
connectors = {{ count = 1 }}

[link.fiber]
kind = "fiber"
base_rtt_ms = 120
up = {{ rate_mbit = 20, buffer_ms = 100 }}
down = {{ rate_mbit = 20, buffer_ms = 100 }}

[traffic.call]
class = "voice"
service = "realtime"
datagram_bytes = [172, 172]
interval_ms = 20

[[shops]]
group = "all"
count = 1
uplinks = [{{ link = "fiber" }}]
flows = {{ call = 1 }}

[[fault]]
at_s = 2
kind = "{FAULT_KIND}"
repeat = 2
every_s = 3

[[check]]
basis = "brief"
metric = "voice_unaccounted_pct"
max = 100
"""
# The shops have 10.0.0.0/8.
DROP_REFUSALS = """add table ip drops; add chain ip drops i {type filter hook input priority 0;};
add rule ip drops i ip daddr != 10.0.0.0/8 icmp type destination-unreachable drop"""


def list_descendants(process_id):
    descendants = []
    with contextlib.suppress(OSError):
        for task in Path(f"/proc/{process_id}/task").iterdir():
            for child in (task / "children").read_text().split():
                descendants += [child, *list_descendants(child)]
    return descendants


def list_namespaces(process_id):
    """Returns one path for each network namespace that the lab's processes or threads use."""
    paths = {}
    for process in process_id, *list_descendants(process_id):
        with contextlib.suppress(OSError):
            for task in Path(f"/proc/{process}/task").iterdir():
                path = task / "ns/net"
                paths[path.readlink()] = path
    paths.pop(Path("/proc/self/ns/net").readlink(), None)
    return paths.values()


Path(RUN_DIRECTORY, "scenario.toml").write_text(SCENARIO)
# Without CAP_SYS_NICE, the lab uses no real-time priority.
command = [
    "setpriv",
    "--bounding-set=-sys_nice",
    "--inh-caps=-sys_nice",
    BINARY,
    "lab",
    "run",
    f"{RUN_DIRECTORY}/scenario.toml",
    "--report-dir",
    f"{RUN_DIRECTORY}/report",
]
lab = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True)
assert any("the gateways are ready" in line for line in lab.stderr), "the lab did not start"
# Datagrams are also refused while the call starts, in the warm-up.
time.sleep(4)
for path in list_namespaces(lab.pid):
    subprocess.run(["nsenter", f"--net={path}", "nft", DROP_REFUSALS], check=True)
lab.communicate(timeout=90)
report = json.loads(Path(RUN_DIRECTORY, "report/report.json").read_text())
silent_pct = report["checks"][0]["value"]
violation_count = report["invariants"][4]["violation_count"]
assert silent_pct > 1, f"set-up failed: {silent_pct}% of the datagrams were silently discarded"
report_verdict(
    violation_count > 0,
    f"{silent_pct:.1f}% of the call was silently discarded; invariant 5 "
    f"has {violation_count} violations; verdict: {report['verdict']}",
)
