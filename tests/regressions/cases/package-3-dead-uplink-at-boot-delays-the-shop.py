"""An uplink may be absent at start; a shop needs only one working uplink.

Trigger: a shop with fiber and LTE, on Debian 12 with systemd-networkd, boots while the fiber
has no carrier.
CONTROL=1 boots with a carrier on both.
Expected: payments pass over LTE within 30 s after LTE has its route.
Failure: nestgate@shop is ordered after network-online.target, which waits 120 s for the fiber.
The guard rejects every payment meanwhile. Needs systemd_hosts.py.
"""

import os

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import connect_nodes, run_shell
from harness.single_shop import LAN_ADDRESS, PAYMENT_ENDPOINT, build_single_shop
from harness.sockets import is_echoed
from harness.systemd_hosts import start_shop_under_systemd

DELAY_LIMIT_S = 30
MEASUREMENT_TIMEOUT_S = int(os.environ.get("MEASUREMENT_TIMEOUT_S", DELAY_LIMIT_S))

build_single_shop(
    "--hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 --uplink fiber=wan0 --uplink"
    " lte=wan1"
)
connect_nodes("shop", "wan1", "198.51.101.2", "net", "shop1", "198.51.101.254", metric=2)
shop = start_shop_under_systemd()
shop.configure_networkd("lan0", "10.128.0.1")
shop.configure_networkd("wan0", "198.51.100.2", "198.51.100.254", metric=1)
shop.configure_networkd("wan1", "198.51.101.2", "198.51.101.254", metric=2)

shop.cut_power()
shop.reset_network()
shop.add_link("lan0", "lan", "eth0", LAN_ADDRESS)
run_shell("lan", "ip route add default via 10.128.0.1")
shop.add_link("wan0", "net", "shop0", "198.51.100.254")
shop.add_link("wan1", "net", "shop1", "198.51.101.254")
if not IS_CONTROL:
    run_shell("net", "ip link set shop0 down")
shop.boot()
assert wait_until(lambda: "wan1" in run_shell("shop", "ip route show default"), 60) is not None, (
    "set-up failed: LTE has no route"
)

delay_s = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), MEASUREMENT_TIMEOUT_S)
print(shop.run("systemctl list-jobs").stdout)
report_verdict(
    delay_s is not None and delay_s <= DELAY_LIMIT_S,
    f"the first payment passed {f'over {MEASUREMENT_TIMEOUT_S}' if delay_s is None else delay_s} s"
    " after LTE had its route",
)
