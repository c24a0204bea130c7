"""A connector that waits for the store does not keep the store's members apart.

Trigger: all hosts boot after a power failure, and a host reaches the members only through the
connector's host, as a member in another network would.
Expected: its packets for each member pass, and those for another address do not.
Failure: the connector forwards nothing until the store has a quorum, which needs those packets.
CONTROL=1 restarts the connector without a boot, and expects all packets to pass.
"""

from harness.case import BINARY, IS_CONTROL, report_verdict, wait_until
from harness.cluster import HUB_NUMBERS, PROCESSES, build_topology, launch_cluster, launch_gateway
from harness.nodes import run_shell
from harness.segmented_shop import is_secret_seen, stop_process
from harness.sockets import open_socket


def is_forwarded(address):
    return is_secret_seen(open_socket("app"), (address, 2380), "net", "dc1")


build_topology(shop_count=1, connector_count=1, has_lte=False, has_delay=False)
launch_cluster()
run_shell("rt", "ip route add 172.20.0.0/16 via 10.0.11.2")
stop_process(PROCESSES["connector-1"])
for number in HUB_NUMBERS:
    PROCESSES[f"etcd-{number}"].kill()
if not IS_CONTROL:
    run_shell("connector-1", f"'{BINARY}' cleanup")
    run_shell("connector-1", f"'{BINARY}' guard --config d/connector-1/config.toml")
launch_gateway("connector-1")
members = [f"172.20.{number}.1" for number in HUB_NUMBERS]
has_members = wait_until(lambda: all(map(is_forwarded, members)), 30) is not None
has_other = is_forwarded("172.20.9.9")
report_verdict(
    has_members and has_other == IS_CONTROL,
    f"packets pass to the members: {has_members}; to another address: {has_other}",
)
