"""No payload crosses an uplink in clear at boot, or while the gateway is stopped.

Trigger: the operator misspells a key of an [[uplink]] table and reloads. The reload fails, and
the old process continues, as documented. Later the power fails. CONTROL=1 leaves the
configuration valid, and keeps the gateway from starting by removing its key file instead.
Expected: the gateway does not start, and the guard rejects the LAN's traffic to the data
centre.
Failure: `nestgate guard` fails on the same key, and installs nothing. The host forwards the
traffic in clear until someone repairs the file. Needs systemd_hosts.py.
"""

import contextlib
import socket
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import connect_nodes, enter_namespace
from harness.single_shop import LAN_ADDRESS, PAYMENT_ENDPOINT, SERVER_ADDRESS, build_single_shop
from harness.sockets import is_echoed, open_socket
from harness.systemd_hosts import start_shop_under_systemd

PAYLOAD, DATAGRAM_COUNT = b"card number", 50

build_single_shop()
shop = start_shop_under_systemd()
if IS_CONTROL:
    shop.run("rm /etc/nestgate/shop/gateway.key")
else:
    shop.run("sed -i 's/^metered/meterd/' /etc/nestgate/shop/config.toml")
assert shop.run("systemctl reload nestgate@shop", check=False).returncode != 0, (
    "set-up failed: the reload succeeded"
)
assert is_echoed("lan", PAYMENT_ENDPOINT, timeout=5), "set-up failed: the old process has stopped"

shop.cut_power()
shop.reset_network()
shop.boot()


def has_booted():
    return shop.run("systemctl is-active multi-user.target", check=False).returncode == 0


assert wait_until(has_booted, 60) is not None, "set-up failed: the boot did not finish"
connect_nodes("lan", "eth0", LAN_ADDRESS, "shop", "lan0", "10.128.0.1")
connect_nodes("shop", "wan0", "198.51.100.2", "net", "shop0", "198.51.100.254")

with enter_namespace("net"):
    capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(0x0800))
capture.bind(("shop0", 0x0800))
capture.settimeout(1)
device = open_socket("lan")
for _ in range(DATAGRAM_COUNT):
    device.sendto(PAYLOAD, (SERVER_ADDRESS, 9999))
    time.sleep(0.04)
clear_count, deadline = (
    0,
    time.monotonic() + 5,
)  # The hubs' pings can keep the link from falling silent.
with contextlib.suppress(TimeoutError):
    while time.monotonic() < deadline:
        clear_count += PAYLOAD in capture.recv(2000)
print(shop.run("journalctl --unit nestgate-guard@shop --output cat --lines 4").stdout)
report_verdict(
    clear_count == 0,
    f"{clear_count} of {DATAGRAM_COUNT} datagrams crossed the uplink in clear after the boot",
)
