"""A fleet of the latest release upgrades and adopts sites without a reset.

Trigger: every shop has a busy connection. Hubs and connectors upgrade, a push adds sites and a site
rule, and half of the shops upgrade. The router follows the published routes.
Expected: no connection is reset, and every shop applies the push. Within a minute the new shops
use the preferred site. The others keep their connectors, and all routes lead to the right one.
Failure: an old shop rejects the policy, or its routes follow a rule that it ignores.
"""

import atexit
import os
import shutil
from pathlib import Path

from harness.case import BINARY, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    PROCESS_IDS,
    SHOP_NUMBERS,
    build_topology,
    get_status,
    kill_gateway,
    launch_gateway,
    list_gateways,
    upgrade_gateway,
)
from harness.single_shop import SERVER_ADDRESS
from harness.sites import (
    find_carrying_connector,
    follow_published_routes,
    list_best_routes,
    push_sites,
)
from harness.sockets import is_echoed, open_stream, start_echo_server, start_thread

PROGRAM = Path(RUN_DIRECTORY, "nestgate")


def install_program(path):
    shutil.copy(path, f"{PROGRAM}.new")
    Path(f"{PROGRAM}.new").rename(PROGRAM)


def is_served(shop):
    return is_echoed(f"lan-{shop}", ECHO_ENDPOINT, timeout=3)


def list_connectors():
    return {it: find_carrying_connector(it, lambda it=it: is_served(it)) for it in SHOP_NUMBERS}


def is_settled():
    connectors = list_connectors()
    return list_best_routes() == connectors and all(
        connector in (2, 4) if shop in upgraded_shops else connector == hashed[shop]
        for shop, connector in connectors.items()
    )


build_topology(
    shop_count=8,
    hub_count=2,
    connector_count=4,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    min_preferred_connectors=4,
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
install_program(os.environ["LATEST_RELEASE_BINARY"])
for gateway in list_gateways():
    launch_gateway(gateway, binary=PROGRAM)
start_echo_server("app", ECHO_ENDPOINT)
start_thread(follow_published_routes)
is_ready = wait_until(lambda: list_connectors() == list_best_routes(), 30) is not None
assert is_ready, "set-up failed: no tunnels"
hashed = list_connectors()
streams = [open_stream(f"lan-{it}", "app", (SERVER_ADDRESS, 9000 + it)) for it in SHOP_NUMBERS]

install_program(BINARY)
for hub in "hub-1", "hub-2":
    kill_gateway(hub)
    launch_gateway(hub)
    assert wait_until(lambda: all(map(is_served, SHOP_NUMBERS)), 20) is not None, "no failover"
for connector in range(1, 5):
    assert upgrade_gateway(f"connector-{connector}")[0] == 0, "a connector's upgrade failed"
push_sites(preferred_site=2)
# One shop of each connector upgrades.
upgraded_shops = {connector: shop for shop, connector in hashed.items()}.values()
for shop in upgraded_shops:
    assert upgrade_gateway(f"shop-{shop}")[0] == 0, "a shop's upgrade failed"
has_settled = wait_until(is_settled, 70) is not None
versions = {get_status(f"shop-{it}")["workers"][0]["policy_version"] for it in SHOP_NUMBERS}
errors = [stream[-1] for stream in streams if isinstance(stream[-1], str)]
report_verdict(
    has_settled and versions == {2} and not errors,
    f"connectors {list_connectors()} after {hashed}, routes {list_best_routes()}, upgraded shops"
    f" {list(upgraded_shops)}, policy versions {versions}, errors {errors}",
)
