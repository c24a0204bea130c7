"""A shop loses one of two services while no single hub reaches both of their connectors.

Trigger: four hubs, and two services with one connector each. Two hubs lose the first connector, and
the two others the second. Then the hub of each session is killed in turn, and the partition ends.
Each shop has a connection to each service, and one from the first. CONTROL=1 has no partition.
Expected: no connection stalls for over 3 s, the fleet's status lists each shop as active on one
hub, and all sessions end up on their shop's active hub.
Failure: a shop sends through one hub, so one service is dead for the whole partition.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    SHOP_NUMBERS,
    build_topology_with_uplinks,
    drop_packets,
    get_active_hub,
    get_lan_address,
    get_status,
    kill_gateway,
    launch_cluster_on_slow_links,
    route_to_connectors,
    run_operator_command,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import get_longest_stall, open_stream

STOCK_ADDRESS = "10.0.5.8"
STOCK_SERVICE = (
    f'\n[[service]]\nname = "stock"\nconnectors = ["connector-2"]\nprefixes = ["{STOCK_ADDRESS}"]\n'
)


def get_session_hubs(shop):
    sessions = get_status(f"shop-{shop}")["workers"][0]["sessions"]
    return {session["peer"]: session["hub"] for session in sessions}


def count_active_shops(hub):
    tunnels = get_status(f"hub-{hub}")["workers"][0]["tunnels"]
    return sum(tunnel["active"] and tunnel["peer_role"] == "shop" for tunnel in tunnels)


def are_sessions_on_active_hubs():
    return all(
        set(get_session_hubs(shop).values()) == {get_active_hub(f"shop-{shop}")}
        for shop in SHOP_NUMBERS
    )


build_topology_with_uplinks(
    [[("fiber", 20, 10, False)]] * 3, hub_count=4, has_etcd=False, connector_workers=1
)
run_shell("app", f"ip addr add {STOCK_ADDRESS}/24 dev eth0")
policy = Path(f"{RUN_DIRECTORY}/d/policy.toml")
policy.write_text(policy.read_text().replace(', "connector-2"]', "]") + STOCK_SERVICE)
assert run_operator_command("policy push policy.toml")[0] == 0
route_to_connectors([1])
launch_cluster_on_slow_links()
streams = []
for shop in SHOP_NUMBERS:
    for address in SERVER_ADDRESS, STOCK_ADDRESS:
        streams.append(open_stream(f"lan-{shop}", "app", (address, 8583)))
    streams.append(open_stream("app", f"lan-{shop}", (get_lan_address(shop), 8583)))
time.sleep(2)

fault_time = time.time()
legs = [] if IS_CONTROL else [(f"172.20.{hub}.1", f"172.21.{1 + hub % 2}.1") for hub in range(1, 5)]
end_partition = drop_packets(
    *[
        f"ip saddr {source} ip daddr {destination}"
        for leg in legs
        for source, destination in (leg, leg[::-1])
    ]
)
time.sleep(5)
active_count = sum(count_active_shops(hub) for hub in range(1, 5))
for connector in "connector-1", "connector-2":
    kill_gateway(get_session_hubs(1)[connector])
    time.sleep(5)
end_partition()
return_seconds = wait_until(are_sessions_on_active_hubs, 20)
time.sleep(4)
stalls = [get_longest_stall(stream, fault_time) for stream in streams]
report_verdict(
    max(stalls) <= 3 and active_count == len(SHOP_NUMBERS) and return_seconds is not None,
    f"longest stalls: {stalls} s; {active_count} active tunnels of {len(SHOP_NUMBERS)} shops;"
    f" sessions on the active hubs {return_seconds} s after the partition",
)
