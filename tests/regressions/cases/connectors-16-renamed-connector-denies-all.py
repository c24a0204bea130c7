"""A push that renames a connector resets its flows, and its shops then open no connection at all.

Trigger: a pool of two connectors. A push gives the shop's first connector another name, with
the same key, in its [[connector]] entry and in the service. The process keeps running.
CONTROL=1 renames the shop's second one.
Expected: the shop's traffic continues, through the renamed connector or through the pool's
other one.
Failure: hubs and shops know the connector by its key and keep using it, while it looks for its
configured name in the service and denies every flow. Its status and log show no problem.
"""

import atexit
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    get_published_metric,
    kill_gateway,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import is_echoed

ECHO = (SERVER_ADDRESS, 8590)


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
assert wait_until(lambda: sorted(map(get_published_metric, (1, 2))) == [10, 20], 15) is not None
first, second = sorted((1, 2), key=get_published_metric)
renamed, unchanged = (second, first) if IS_CONTROL else (first, second)
route_to_connectors([unchanged])
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open() as file:
    text = file.read().replace(f'"connector-{renamed}"', '"connector-north"')
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("w") as file:
    file.write(text)
print(run_operator_command("policy push policy.toml")[1])
time.sleep(5)
results = []
for _ in range(15):
    results.append(is_echoed("lan-1", ECHO))
    time.sleep(1)
report_verdict(
    all(results),
    f"{results.count(False)} of {len(results)} connections failed between 5 and 20 s after the"
    " push",
)
