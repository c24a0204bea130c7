"""An idle connector worker sends as few packets in a large deployment as in a small one.

Trigger: six hubs and eight connectors of three workers run beside an idle shop. A push then removes
all but two connectors and two hubs.
Expected: a worker of the large deployment sends at most twice as many packets.
Failure: every tunnel between two workers exchanges clock readings without end, and every unused leg
has its own frequent pings.
"""

import atexit
import re
import time
from pathlib import Path

from harness.case import RUN_DIRECTORY, report_verdict
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    kill_gateway,
    launch_cluster,
    run_operator_command,
)
from harness.nodes import run_shell

WORKER_COUNT = 3
DURATION_S = 6


def measure_packet_rate():
    """Returns that of a worker of the quieter of two connectors, which lacks the shop's session."""

    def count_sent_packets(connector):
        return int(run_shell(connector, "cat /proc/net/dev").split("eth0:")[1].split()[9])

    time.sleep(5)
    before = {name: count_sent_packets(name) for name in ("connector-1", "connector-2")}
    time.sleep(DURATION_S)
    counts = [count_sent_packets(name) - count for name, count in before.items()]
    return min(counts) / DURATION_S / WORKER_COUNT


build_topology(
    1, 6, 8, has_etcd=False, has_lte=False, has_delay=False, connector_workers=WORKER_COUNT
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
large_rate = measure_packet_rate()
path = Path(RUN_DIRECTORY, "d/policy.toml")
policy = re.sub(r'\[\[\w+\]\]\nname = "(hub|connector)-[3-8]"\n(.+\n)+', "", path.read_text())
path.write_text(re.sub(r',\s*"connector-[3-8]"', "", policy))
exit_status, output = run_operator_command("policy push policy.toml")
assert exit_status == 0, f"set-up failed: {output}"
small_rate = measure_packet_rate()
report_verdict(
    large_rate <= 2 * small_rate,
    f"packets per second: {large_rate:.0f} in the large deployment, {small_rate:.0f} in the small",
)
