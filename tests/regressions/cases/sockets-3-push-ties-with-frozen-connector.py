"""Published routes outrank a frozen connector's.

Trigger: a pool of two. The shop's first connector freezes (SIGSTOP), and the second takes over
with metric 9. The operator then deletes the frozen connector from the policy and pushes.
Expected: the running connector keeps a metric below the frozen one's 10.
Failure: it returns to 10. BGP then decides by age or router ID, and can select the frozen one.
CONTROL=1 pushes the policy unchanged, apart from a comment.
"""

import re
import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    find_preferred_connector,
    get_published_metric,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
    signal_gateway,
)
from harness.sockets import is_echoed


def follow_best_route():
    """Does what BGP does if the frozen connector has the lower router ID."""
    route_to_connectors(
        [min([frozen, running], key=lambda it: get_published_metric(it) or 1 << 32)]
    )
    return is_echoed("lan-1", ECHO_ENDPOINT, timeout=2)


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
frozen = find_preferred_connector(1)
running = 3 - frozen
signal_gateway(f"connector-{frozen}", signal.SIGSTOP)
assert wait_until(follow_best_route, 15) is not None, "set-up failed: no failover"

path = Path(RUN_DIRECTORY, "d/policy.toml")
text = path.read_text() + "# A second version.\n"
if not IS_CONTROL:
    text = re.sub(rf'\[\[connector\]\]\nname = "connector-{frozen}"\nkey = .*\n', "", text)
    text = re.sub(r"connectors = \[.*\]", f'connectors = ["connector-{running}"]', text)
path.write_text(text)
assert run_operator_command("policy push policy.toml")[0] == 0
time.sleep(5)
wait_s = wait_until(follow_best_route, 10)
report_verdict(
    wait_s is not None,
    f"metric of the running connector: {get_published_metric(running)}, of the frozen one:"
    f" {get_published_metric(frozen)}; seconds until a connection works: {wait_s}",
)
