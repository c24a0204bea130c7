"""A connector's own connections to servers bypass its interception.

Trigger: the connector's `[intercept] prefixes` is 10.0.0.0/8, to guard all present and future
shops. The service, 10.0.0.0/16, lies within that range.
Expected: payments pass, as under the previous release.
Failure: a routing rule leads the connector's TCP for the server into its own TUN device.
CONTROL=1 uses 10.128.0.0/9, which covers only the shops.
"""

import re
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    run_on_hub,
    start_single_shop,
)
from harness.sockets import is_echoed, start_echo_server

PREFIX = "10.128.0.0/9" if IS_CONTROL else "10.0.0.0/8"

build_single_shop()
config = Path(RUN_DIRECTORY, "d/connector-1/config.toml")
text = re.sub(r"(?m)^prefixes.*", "", config.read_text())
config.write_text(text.replace("[intercept]\n", f'[intercept]\nprefixes = ["{PREFIX}"]\n'))
start_single_shop()
start_echo_server("app", PAYMENT_ENDPOINT)
run_on_hub("policy status --wait 20s")
is_paid = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 10) is not None
route = run_shell("dc", f"ip route get {PAYMENT_ENDPOINT[0]} mark 0x6e670000 ipproto tcp")
report_verdict(is_paid, f"payments pass: {is_paid}; route: {route.splitlines()[0]}")
