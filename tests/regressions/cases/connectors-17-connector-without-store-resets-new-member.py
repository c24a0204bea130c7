"""A connector that cannot reach the store resets every connection of a connector that was added
since.

Trigger: one connector of a pool loses its connection to etcd. The operator adds a third
connector, as docs/policy.md describes. The router sends the shop's packets to the connector
that lacks the new version (a static route, ECMP, or BGP, where it still publishes metric 10).
CONTROL=1 lets that connector reach etcd.
Expected: the shop's connections work. A packet with no socket draws a reset only while all
connectors are reachable.
Failure: the shop opens its flows on the new connector. The old one does not know that
connector, finds no socket for the server's SYN-ACK, and answers with a reset. No connection of
the shop succeeds.
"""

import atexit
import re
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    get_published_metric,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
    run_operator_command,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import is_echoed

ECHO = (SERVER_ADDRESS, 8590)
BLOCK_ETCD = """nft 'add table ip block;
add chain ip block output {type filter hook output priority 0;};
add rule ip block output tcp dport 2379 drop;
add chain ip block input {type filter hook input priority 0;};
add rule ip block input tcp sport 2379 drop'"""


def push_policy(text):
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("w") as file:
        file.write(text)
    exit_status, output = run_operator_command("policy push policy.toml")
    assert exit_status == 0, output


build_topology(
    shop_count=1, hub_count=2, connector_count=3, has_etcd=True, has_lte=False, has_delay=False
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
assert (
    wait_until(lambda: sorted(map(get_published_metric, (1, 2, 3))) == [10, 20, 30], 15) is not None
)
new, second, third = sorted((1, 2, 3), key=get_published_metric)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open() as file:
    full_policy = file.read()
small_policy = re.sub(rf'\[\[connector\]\]\nname = "connector-{new}"\nkey = .*\n', "", full_policy)
small_policy = re.sub(
    r"connectors = .*", f'connectors = ["connector-{second}", "connector-{third}"]', small_policy
)
kill_gateway(f"connector-{new}")
route_to_connectors([second])
push_policy(small_policy)
time.sleep(4)
if not IS_CONTROL:
    run_shell(f"connector-{second}", BLOCK_ETCD)
assert is_echoed("lan-1", ECHO, timeout=3), "set-up failed: no traffic through the pool of two"
push_policy(full_policy)
launch_gateway(f"connector-{new}")
time.sleep(6)
results = [is_echoed("lan-1", ECHO, timeout=3) for _ in range(6)]
metrics = [get_published_metric(connector) for connector in (new, second, third)]
report_verdict(
    all(results),
    f"{results.count(False)} of {len(results)} connections failed; metrics of the new, second and"
    f" third connector: {metrics}",
)
