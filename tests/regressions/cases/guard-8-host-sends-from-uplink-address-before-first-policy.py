"""No payload for a service crosses an uplink in clear, also before the first policy.

Trigger: a shop boots with an empty disk and no `prefixes`. An application on its host sends to a
service from a socket that is bound to no address.
Expected: the payload is not on the uplink, and the host still reaches the internet, as its
management does, and the modem in its uplink's private subnet.
Failure: the payload follows the default route.
CONTROL=1 keeps the service in `prefixes`.
"""

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.segmented_shop import (
    INTERNET_ADDRESS,
    build_segmented_shop,
    is_secret_seen,
    run_guard,
)
from harness.single_shop import PAYMENT_ENDPOINT, edit_config
from harness.sockets import open_socket

build_segmented_shop()
run_shell("shop", "ip address add 192.168.8.2/24 dev wan0")
run_shell("net", "ip address add 192.168.8.1/24 dev shop0")
if not IS_CONTROL:
    edit_config("shop-1", 'prefixes = ["10.0.0.0/16"]\n', "")
run_guard()
is_leaked = is_secret_seen(open_socket("shop"), PAYMENT_ENDPOINT)
has_internet = is_secret_seen(open_socket("shop"), (INTERNET_ADDRESS, 51820))
has_modem = is_secret_seen(open_socket("shop"), ("192.168.8.1", 161))
report_verdict(
    has_internet and has_modem and not is_leaked,
    f"payload in clear: {is_leaked}; internet: {has_internet}; modem: {has_modem}",
)
