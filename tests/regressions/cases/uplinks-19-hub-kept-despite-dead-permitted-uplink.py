"""A shop keeps a hub that is cut off on the only uplink which the policy permits to payments.

Trigger: a link rule denies payments the fiber (20 ms; a mall's shared line), so they use LTE
(60 ms). The active hub becomes unreachable through LTE, while the standby hub answers there.
Expected: the shop changes its hub ("a hub, on one uplink only: about 0.8 s"), and payments work
within 3 s.
Failure: it keeps the hub, because that answers on a faster uplink, and no payment works.
CONTROL=1 cuts the standby hub off instead.
"""

import atexit
import json
import time
from pathlib import Path

from harness.case import (
    BINARY,
    IS_CONTROL,
    RUN_DIRECTORY,
    kill_children,
    report_verdict,
    wait_until,
)
from harness.cluster import run_operator_command
from harness.nodes import add_node, connect_nodes, run_shell
from harness.single_shop import (
    LAN_ADDRESS,
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    add_delayed_uplink,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

for node in ["lan", "shop", "net", "hub", "dc", "app"]:
    add_node(node)
atexit.register(kill_children)
connect_nodes("lan", "eth0", LAN_ADDRESS, "shop", "lan0", "10.128.0.1")
connect_nodes("hub", "eth0", "192.0.2.1", "net", "hub0", "192.0.2.254")
connect_nodes("dc", "eth0", "203.0.113.1", "net", "dc0", "203.0.113.254")
connect_nodes("app", "eth0", SERVER_ADDRESS, "dc", "app0", "10.0.5.1")
add_delayed_uplink(0, 10)
add_delayed_uplink(1, 30)
run_shell(
    "hub",
    f"ip addr add 192.0.2.2/24 dev eth0; '{BINARY}' init d --hub 192.0.2.1:7000 --hub"
    " 192.0.2.2:7000 --service 10.0.0.0/16 --uplink fiber=wan0 --uplink lte=wan1 --lan lan0 2>&1",
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write('\n[[link_rule]]\nclasses = ["payment"]\ndeny = ["fiber"]\n')
assert run_operator_command("policy push policy.toml", "hub")[0] == 0
start_single_shop()
wait_until_connected()
time.sleep(2)

tunnels = json.loads(run_operator_command("status --json --config shop-1/config.toml", "shop")[1])[
    0
]["workers"][0]["tunnels"]
hub = next(tunnel["peer"] for tunnel in tunnels if tunnel["active"] != IS_CONTROL)
rule = f"iifname up1 ip daddr 192.0.2.{hub[-1]} drop"
run_shell(
    "net",
    f"nft 'table ip carrier {{ chain filter {{ type filter hook forward priority 0; {rule};"
    " }; }'",
)
seconds = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 30)
report_verdict(
    seconds is not None and seconds <= 3, f"first payment after {seconds} s (watched for 30 s)"
)
