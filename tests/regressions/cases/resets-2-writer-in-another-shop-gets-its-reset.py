"""Between two shops, a device that writes without reading gets the other device's reset.

Trigger: a server in shop-2 sends a device in shop-1 300 kB, more than it can buffer, and resets
the connection. The device writes 100 bytes every 0.1 s, and never reads.
Expected: its write fails within 30 s.
Failure: the reset waits in the connector for bytes that the device never takes.
CONTROL=1 sends only 1,000 bytes, which fit the receive buffer.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.sockets import time_writer_reset

build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write('\n[[segment]]\nname = "lan"\n')
    policy.write('\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n')
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster()
length = 1000 if IS_CONTROL else 300_000
outcome, seconds = time_writer_reset("lan-1", "lan-2", (get_lan_address(2), 9100), length, 30)
report_verdict(
    outcome in ("ECONNRESET", "EPIPE"), f"{outcome} {seconds:.1f} s after the server's reset"
)
