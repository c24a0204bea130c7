"""After a hub has failed, a shop's standby can be in the site of its active hub, although another
site has a working hub.

Trigger: six hubs run in two sites, and one hub of each site crashes. CONTROL=1 crashes none.
Expected: the active hub and a standby of every shop are in different sites.
Failure: some shops have tunnels with only one site, for as long as those hubs are down.
"""

import re
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology,
    get_status,
    kill_gateway,
    launch_cluster,
    run_operator_command,
)


def get_site(hub):
    return "north" if int(hub[-1]) % 2 else "south"


def list_working_hubs(shop):
    tunnels = get_status(f"shop-{shop}")["workers"][0]["tunnels"]
    return [tunnel["peer"] for tunnel in tunnels if tunnel["peer"] not in crashed_hubs]


build_topology(
    shop_count=16,
    hub_count=6,
    connector_count=1,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    connector_workers=1,
)
policy = Path(f"{RUN_DIRECTORY}/d/policy.toml").read_text()
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("w") as file:
    file.write(re.sub(r'"site-\d', lambda match: '"' + get_site(match[0]), policy))
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster()
crashed_hubs = [] if IS_CONTROL else ["hub-1", "hub-2"]
for hub in crashed_hubs:
    kill_gateway(hub)
time.sleep(10)
hubs_by_shop = {shop: list_working_hubs(shop) for shop in SHOP_NUMBERS}
affected = {shop: hubs for shop, hubs in hubs_by_shop.items() if len({*map(get_site, hubs)}) < 2}
report_verdict(
    not affected, f"{len(affected)} of 16 shops have tunnels with only one site: {affected}"
)
