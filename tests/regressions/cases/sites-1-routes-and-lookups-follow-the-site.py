"""The published routes and the lookups follow a shop that its site takes away from the plain hash.

Trigger: all shops prefer site 2 of two, although the hash gives some a connector of site 1. The
router first uses ECMP, and then the published routes. Site 2 then freezes, hub and connectors.
CONTROL=1 leaves the freeze out.
Expected: each shop's connections, and those that a server opens to it, use the connector of site 2
that publishes its best route. After the freeze the same holds for site 1.
Failure: replies and servers' connections take the connector of the plain hash, in the other site.
"""

import atexit
import signal

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    PROCESS_IDS,
    SHOP_NUMBERS,
    build_topology,
    get_active_hub,
    get_lan_address,
    kill_gateway,
    launch_cluster,
    run_operator_command,
    signal_gateway,
)
from harness.sites import (
    find_carrying_connector,
    follow_published_routes,
    get_site,
    list_best_routes,
    push_sites,
)
from harness.sockets import is_echoed, start_echo_server, start_thread


def list_misplaced_shops(site):
    """Maps each to its hub, and to the connectors of its route and of two connections."""
    routes, misplaced = list_best_routes(), {}
    for shop in SHOP_NUMBERS:
        hub, ends = get_active_hub(f"shop-{shop}"), (get_lan_address(shop), 9100)
        carriers = [
            find_carrying_connector(shop, lambda it=it: is_echoed(*it, timeout=3))
            for it in [(f"lan-{shop}", ECHO_ENDPOINT), ("app", ends)]
        ]
        sites = {get_site(hub), get_site(f"connector-{routes[shop]}")}
        if carriers != [routes[shop]] * 2 or sites != {site}:
            misplaced[shop] = hub, routes[shop], *carriers
    return misplaced


def wait_for_site(site):
    wait_until(lambda: not list_misplaced_shops(site), 10)
    return list_misplaced_shops(site)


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
push_sites(preferred_site=2)
launch_cluster()
for shop in SHOP_NUMBERS:
    start_echo_server(f"lan-{shop}", (get_lan_address(shop), 9100))
misplaced_at_start = wait_for_site(2)
status = run_operator_command("status --config shop-1/config.toml", "shop-1")[1]
explain = "explain --from 10.128.0.10 --to 10.0.5.7:80 --gateway shop-1/config.toml"
outputs = status, run_operator_command(explain, "shop-1")[1]
has_reason = all("site rule lists it first" in output for output in outputs)
start_thread(follow_published_routes)
for gateway in [] if IS_CONTROL else ["hub-2", "connector-2", "connector-4"]:
    signal_gateway(gateway, signal.SIGSTOP)
misplaced_after_freeze = wait_for_site(2 if IS_CONTROL else 1)
report_verdict(
    has_reason and not misplaced_at_start and not misplaced_after_freeze,
    f"misplaced shops at the start: {misplaced_at_start}; after the freeze:"
    f" {misplaced_after_freeze}; status and explain have the reason: {has_reason}",
)
