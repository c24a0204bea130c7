"""A shop never leaves a connector that does not know its key, although the other connector of the
pool works.

Trigger: connector-1 of a pool of two cannot reach etcd. The operator then gives a shop a new
key, as for a replaced device or a new shop. Half of all keys prefer connector-1, so the script
tries eight. CONTROL=1 also stops connector-1, so that the hubs report its failure.
Expected: the shop's connections open through connector-2.
Failure: with a key that prefers connector-1, every connection times out while the partition
lasts.
"""

import shutil
import signal
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict, wait_until
from harness.cluster import (
    build_topology,
    get_status,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
    run_operator_command,
    signal_gateway,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import is_echoed

KEY_COUNT = 8
BLOCK_ETCD = """nft 'add table ip store; add chain ip store o {type filter hook output priority 0;};
add chain ip store i {type filter hook input priority 0;};
add rule ip store o tcp dport 2379 drop; add rule ip store i tcp sport 2379 drop'"""


def replace_device(index):
    """Restarts shop-1 with the key of the spare deployment's shop at index, and imports the key."""
    header, *rows = Path(f"{RUN_DIRECTORY}/spare/shops.csv").read_text().splitlines()
    key = rows[index].split(",")[header.split(",").index("key")]
    with Path(f"{RUN_DIRECTORY}/d/new.csv").open("w") as file:
        file.write(f"name,prefixes,key\nshop-1,10.128.0.0/24,{key}\n")
    kill_gateway("shop-1")
    assert run_operator_command("shops revoke shop-1")[0] == 0
    exit_status, output = run_operator_command("shops import new.csv")
    assert exit_status == 0, output
    shutil.copy(
        f"{RUN_DIRECTORY}/spare/shop-{index + 1}/gateway.key",
        f"{RUN_DIRECTORY}/d/shop-1/gateway.key",
    )
    launch_gateway("shop-1")


build_topology(
    shop_count=1, hub_count=3, connector_count=2, has_etcd=True, has_lte=False, connector_workers=1
)
run_shell("net", f"'{BINARY}' init spare --shops {KEY_COUNT}")
launch_cluster()
route_to_connectors([2])
run_shell("connector-1", BLOCK_ETCD)
if IS_CONTROL:
    signal_gateway("connector-1", signal.SIGSTOP)
for index in range(KEY_COUNT):
    replace_device(index)
    if (
        wait_until(
            lambda: is_echoed("lan-1", (SERVER_ADDRESS, 8590), timeout=5), get_option("WAIT_S", 20)
        )
        is None
    ):
        sessions = get_status("shop-1")["workers"][0]["sessions"]
        states = {session["peer"]: session["connected"] for session in sessions}
        report_verdict(
            False, f"key {index + 1}: no connection opened; connected sessions: {states}"
        )
report_verdict(True, f"connections opened with all {KEY_COUNT} keys")
