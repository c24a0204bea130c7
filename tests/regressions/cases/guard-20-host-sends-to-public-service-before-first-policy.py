"""No payload for a service crosses an uplink in clear, also if the service has a public address.

Trigger: a shop boots with an empty disk and no `prefixes`. An application on its host sends to such
a service from a socket that is bound to no address.
Expected: the payload is not on the uplink, and the host still reaches the internet, as its
management does.
Failure: nothing on the host tells the two destinations apart, so both follow the default route.
CONTROL=1 lists the service in `prefixes`.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.segmented_shop import (
    INTERNET_ADDRESS,
    build_segmented_shop,
    is_secret_seen,
    run_guard,
)
from harness.single_shop import edit_config, run_on_hub
from harness.sockets import open_socket

build_segmented_shop()
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(policy.read_text().replace("10.0.0.0/16", "203.0.115.0/24"))
run_on_hub("policy push policy.toml")
prefixes = 'prefixes = ["203.0.115.0/24"]\n' if IS_CONTROL else ""
edit_config("shop-1", 'prefixes = ["10.0.0.0/16"]\n', prefixes)
run_guard()
is_leaked = is_secret_seen(open_socket("shop"), ("203.0.115.7", 8583))
has_internet = is_secret_seen(open_socket("shop"), (INTERNET_ADDRESS, 51820))
report_verdict(
    has_internet and not is_leaked, f"payload in clear: {is_leaked}; internet: {has_internet}"
)
