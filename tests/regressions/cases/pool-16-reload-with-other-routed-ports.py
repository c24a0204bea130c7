"""A reload that changes `routed_tcp_ports` keeps the open connections (UPG-1).

Trigger: connections run in each direction and between shops, on a routed and on a proxied port.
The router sends the first shop's packets to its second connector. All shops and connectors are
reloaded in turn with the other port as the routed one, and then with no routed port. CONTROL=1
reloads them without a change.
Expected: every connection continues, and new ones work after each round.
Failure: the gateways treat the packets of open connections by the new list, so those stall or are
reset.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    build_topology,
    find_preferred_connector,
    get_lan_address,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
    upgrade_gateway,
)
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import open_stream

ACCESS = '\n[[segment]]\nname = "lan"\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n'
GATEWAYS = "connector-1", "connector-2", "shop-1", "shop-2"
ADDRESSES = {"app": SERVER_ADDRESS, "lan-1": get_lan_address(1), "lan-2": get_lan_address(2)}
PAIRS, PORTS = [("app", "lan-1"), ("lan-1", "app"), ("lan-1", "lan-2")], (7001, 7002)
streams, failures = {}, set()


def open_streams(round_index):
    for client, server in PAIRS:
        for port in PORTS:
            # Writes of this size become packets above the MTU where the TUN device has offloads.
            stream = open_stream(client, server, (ADDRESSES[server], port), write_size=5000)
            streams[f"{client} to {server}:{port} of round {round_index}"] = stream


def check_streams():
    start_time = time.time() + 0.5

    def list_stopped():
        latest = {name: times[-1] for name, times in streams.items()}
        return {name for name, at in latest.items() if isinstance(at, str) or at < start_time}

    wait_until(lambda: not list_stopped(), 15)
    failures.update(list_stopped())


build_topology(
    shop_count=2, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ACCESS)
assert run_operator_command("policy push policy.toml")[0] == 0
for gateway in GATEWAYS:
    edit_config(gateway, "[intercept]\n", "[intercept]\nrouted_tcp_ports = [7001]\n")
launch_cluster()
route_to_connectors([3 - find_preferred_connector(1)])
for index, (old_ports, new_ports) in enumerate([("[7001]", "[7002]"), ("[7002]", "[]")]):
    open_streams(index)
    for gateway in GATEWAYS:
        if not IS_CONTROL:
            edit_config(gateway, f"_ports = {old_ports}", f"_ports = {new_ports}")
        assert upgrade_gateway(gateway)[0] == 0
        time.sleep(1)
    check_streams()
    if failures:
        break
else:
    open_streams(2)
    check_streams()
report_verdict(not failures, f"of {len(streams)} connections, these stopped: {sorted(failures)}")
