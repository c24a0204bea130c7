"""The problem `firewall` means that the host drops all proxied or all routed packets.

Trigger: the shop's firewall accepts everything, except that it drops NetBIOS (UDP 137). A
device sends one such packet.
Expected: the shop stays healthy, because payments and every other packet pass.
Failure: the shop has the error `firewall`, and is `failing` ("its host stops traffic") until it
next routes a packet, however many payments succeed. NestgateShopFailing, a critical alert,
fires after a minute of that.
CONTROL=1 sends no NetBIOS packet.
"""

import atexit
import json
import time

from harness.case import IS_CONTROL, kill_children, report_verdict
from harness.cluster import run_operator_command
from harness.nodes import run_shell
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket

build_single_shop(
    "--hub 192.0.2.1:7000 --private-ip 192.0.2.1 --service 10.0.0.0/16 --uplink fiber=wan0"
)
atexit.register(kill_children)
run_shell(
    "shop",
    "nft 'add table inet site; add chain inet site forward {type filter hook forward priority 0;"
    " policy accept;};add rule inet site forward udp dport 137 drop'",
)
start_single_shop()
wait_until_connected()
run_shell("lan", f"ping -c1 -W2 {SERVER_ADDRESS}")
time.sleep(5)
if not IS_CONTROL:
    open_socket("lan").sendto(b"name query", (SERVER_ADDRESS, 137))
payment_count = 0
for _ in range(20):
    payment_count += is_echoed("lan", PAYMENT_ENDPOINT)
    time.sleep(1)
shop = json.loads(run_operator_command("status --fleet operator.toml --worst 1 --json", "hub")[1])[
    0
]
doctor_status = run_operator_command("doctor --config shop-1/config.toml", "shop")[0]
report_verdict(
    shop["level"] == "healthy",
    f"20 s later, with {payment_count} of 20 payments answered, the shop is {shop['level']}"
    f" {shop['health']['faults']}; `doctor` exits {doctor_status}",
)
