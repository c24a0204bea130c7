"""No payload for a service crosses an uplink in clear, also before the first policy.

Trigger: a shop boots with an empty disk and no `prefixes`. An application on its host sends to a
service from a socket that is bound to no address.
Expected: the payload is not on the uplink, and the host still reaches the internet, as its
management does.
Failure: nothing on the host tells the two destinations apart, so both follow the default route.
CONTROL=1 keeps the service in `prefixes`.
"""

from harness.case import IS_CONTROL, report_verdict
from harness.segmented_shop import (
    INTERNET_ADDRESS,
    build_segmented_shop,
    is_secret_seen,
    run_guard,
)
from harness.single_shop import PAYMENT_ENDPOINT, edit_config
from harness.sockets import open_socket

build_segmented_shop()
if not IS_CONTROL:
    edit_config("shop-1", 'prefixes = ["10.0.0.0/16"]\n', "")
run_guard()
is_leaked = is_secret_seen(open_socket("shop"), PAYMENT_ENDPOINT)
has_internet = is_secret_seen(open_socket("shop"), (INTERNET_ADDRESS, 51820))
report_verdict(
    has_internet and not is_leaked, f"payload in clear: {is_leaked}; internet: {has_internet}"
)
