"""A forward on a host with `[intercept]` does not serve an uplink.

Trigger: the shop's `[[uplink]]` has no `interface`, and `[intercept]` has no `interfaces`, which
are both defaults. A [[forward]] to the payment server listens on the gateway's LAN address, and the
uplink's router connects to it.
Expected: the router does not reach the server, and a till does.
Failure: the router exchanges data with the payment server through the tunnel.
CONTROL=1 keeps the uplink's `interface`.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, launch_cluster
from harness.nodes import run_shell
from harness.single_shop import PAYMENT_ENDPOINT, SERVER_ADDRESS, edit_config
from harness.sockets import is_echoed, start_echo_server

FORWARD_ADDRESS = ("10.128.0.1", 8583)
FORWARD = f"""
[[forward]]
transport = "tcp"
listen = "{FORWARD_ADDRESS[0]}:{FORWARD_ADDRESS[1]}"
destination = "{SERVER_ADDRESS}:8583"
"""

build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
run_shell("net", "ip route add 10.0.0.0/8 via 172.22.1.2")
edit_config("shop-1", 'interfaces = ["lan0"]\n', "")
if not IS_CONTROL:
    edit_config("shop-1", 'interface = "wan0"\n', "")
with Path(RUN_DIRECTORY, "d/shop-1/config.toml").open("a") as file:
    file.write(FORWARD)
launch_cluster()
start_echo_server("app", PAYMENT_ENDPOINT)
assert is_echoed("lan-1", FORWARD_ADDRESS), "set-up failed: a till cannot use the forward"

is_served = is_echoed("net", FORWARD_ADDRESS, timeout=2)
report_verdict(not is_served, f"the uplink's router reached the payment server: {is_served}")
