"""Voice loss toward a shop counts, also if the call goes through its secondary hub (MON-1).

Trigger: a partition leaves each of two connectors one hub. The server behind the secondary hub
sends voice to the shop, which a link rule keeps off the only uplink.
Expected: the fleet status shows that loss.
Failure: the connector reports it to the secondary hub, and the status shows 0%.
CONTROL=1 lets the server behind the active hub send.
"""

import json
import socket
import time
from contextlib import suppress
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    build_topology,
    drop_packets,
    get_active_hub,
    get_lan_address,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
)
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, open_stream, start_socket_thread

SERVERS, PHONE = {1: SERVER_ADDRESS, 2: "10.0.5.8"}, (get_lan_address(1), 9100)
STOCK_SERVICE = (
    f'\n[[service]]\nname = "stock"\nconnectors = ["connector-2"]\nprefixes = ["{SERVERS[2]}"]\n'
)
DENY_VOICE = '[[link_rule]]\nclasses = ["voice"]\ndeny = ["fiber"]\n'
VOICE_TOS = 46 << 2


def send_voice(server):
    while True:
        with suppress(OSError):
            server.sendto(bytes(172), PHONE)
        time.sleep(0.02)


def get_down_loss_pct():
    output = run_operator_command("status --fleet operator.toml --worst 1 --json")[1]
    return json.loads(output)[0]["health"]["voice_loss"]["down_pct"]


build_topology(
    shop_count=1, hub_count=2, has_etcd=False, has_lte=False, has_delay=False, connector_workers=1
)
run_shell("app", f"ip addr add {SERVERS[2]}/24 dev eth0")
route_to_connectors([1])
run_shell(
    "rt", f"ip rule add from {SERVERS[2]} table 7; ip route add 10.128.0.0/10 via 10.0.12.2 table 7"
)
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(policy.read_text().replace(', "connector-2"]', "]") + STOCK_SERVICE + DENY_VOICE)
assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster()
for address in SERVERS.values():
    open_stream("lan-1", "app", (address, 8591))
# Hub N reaches only connector N.
legs = [(f"172.20.{hub}.1", f"172.21.{3 - hub}.1") for hub in (1, 2)]
drop_packets(*(f"ip saddr {a} ip daddr {b}" for leg in legs for a, b in (leg, leg[::-1])))
time.sleep(10)
active = int(get_active_hub("shop-1")[-1])
source = SERVERS[active if IS_CONTROL else 3 - active]
server = open_socket("app", bind=(source, 5004))
server.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VOICE_TOS)
start_socket_thread(send_voice, server)
seconds = wait_until(lambda: get_down_loss_pct() > 50, 20)
report_verdict(seconds is not None, f"the loss toward the shop is {get_down_loss_pct()}%")
