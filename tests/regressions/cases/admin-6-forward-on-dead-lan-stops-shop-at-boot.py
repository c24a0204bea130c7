"""A shop that boots carries payments, although another of its LANs has no carrier.

Trigger: a shop under systemd-networkd has a [[forward]] on the address of its second LAN. It boots
while that LAN's switch is off, so the interface gets no address.
Expected: the tills on the first LAN reach the data centre within 30 s.
Failure: the gateway exits once a second with "Cannot assign requested address", and the guard
refuses all traffic until the switch is back.
CONTROL=1 boots with a carrier on both LANs. Needs systemd_hosts.py.
"""

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_shop import LAN_ADDRESS, PAYMENT_ENDPOINT, build_single_shop, edit_config
from harness.sockets import is_echoed
from harness.systemd_hosts import start_shop_under_systemd

FORWARD = """
[[forward]]
transport = "tcp"
listen = "10.129.0.1:8080"
destination = "10.0.5.7:8080"
"""

build_single_shop()
add_node("office")
edit_config("shop-1", '["lan0"]', '["lan0", "lan1"]')
shop = start_shop_under_systemd()
shop.run(f"echo '{FORWARD}' >>/etc/nestgate/shop/config.toml")
shop.configure_networkd("lan0", "10.128.0.1")
shop.configure_networkd("lan1", "10.129.0.1")
shop.configure_networkd("wan0", "198.51.100.2", "198.51.100.254")

shop.cut_power()
shop.reset_network()
shop.add_link("lan0", "lan", "eth0", LAN_ADDRESS)
run_shell("lan", "ip route add default via 10.128.0.1")
shop.add_link("lan1", "office", "eth0", "10.129.0.10")
shop.add_link("wan0", "net", "shop0", "198.51.100.254")
if not IS_CONTROL:
    run_shell("office", "ip link set eth0 down")
shop.boot()
delay_s = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 30)
print(shop.run("journalctl --unit nestgate@shop --output cat --lines 6").stdout)
report_verdict(delay_s is not None, f"seconds until the first payment after the boot: {delay_s}")
