"""Hosts on an uplink, or on an interface outside `interfaces`, can use a shop's forward.

Trigger: the shop of docs/configuration.md: `interfaces` lists only the tills' LAN, and a
[[forward]] to the payment server listens on the gateway's address in that LAN. A guest on
another interface, and the uplink's router, connect to that address. CONTROL=1 lets both connect
to the payment server's own address instead.
Expected: neither reaches the server, and a till does.
Failure: both exchange data with the payment server through the tunnel.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, launch_cluster
from harness.nodes import add_node, connect_nodes, run_shell
from harness.single_shop import PAYMENT_ENDPOINT, SERVER_ADDRESS
from harness.sockets import is_echoed, start_echo_server

FORWARD_ADDRESS = ("10.128.0.1", 8583)
FORWARD = f"""
[[forward]]
transport = "tcp"
listen = "{FORWARD_ADDRESS[0]}:{FORWARD_ADDRESS[1]}"
destination = "{SERVER_ADDRESS}:8583"
"""

add_node("guest")
build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
connect_nodes("guest", "eth0", "192.168.50.10", "shop-1", "guest0", "192.168.50.1")
run_shell("net", "ip route add 10.0.0.0/8 via 172.22.1.2")
with Path(f"{RUN_DIRECTORY}/d/shop-1/config.toml").open("r+") as file:
    assert 'interfaces = ["lan0"]' in file.read()
    file.write(FORWARD)
launch_cluster()
start_echo_server("app", PAYMENT_ENDPOINT)
assert is_echoed("lan-1", FORWARD_ADDRESS), "set-up failed: a till cannot use the forward"

destination = PAYMENT_ENDPOINT if IS_CONTROL else FORWARD_ADDRESS
clients = {"guest": "the guest", "net": "the uplink's router"}
admitted = [label for node, label in clients.items() if is_echoed(node, destination, timeout=2)]
report_verdict(
    not admitted, f"{' and '.join(admitted) or 'no outside host'} reached the payment server"
)
