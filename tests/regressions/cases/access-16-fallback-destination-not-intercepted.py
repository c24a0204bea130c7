"""With [fallback], after 5 s without a policy a shop carries the listed destinations.

Trigger: `[fallback]` lists a card server, and `[intercept]` has no `prefixes` (the default).
The shop starts with an empty state directory while the store and one hub are down.
Expected: after 5 s, a till's payments pass. Failure: the listed address is not intercepted, so
every payment fails, although the log says "carrying only the fallback route".
With CONTROL=1, `prefixes` of `[intercept]` covers the server.
"""

import re
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell, start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

build_single_shop()
connector = re.search(
    r'name = "connector-1"\nkey = ".*"',
    Path(f"{RUN_DIRECTORY}/d/policy.toml").read_text(),
)[0]
if not IS_CONTROL:
    edit_config("shop-1", 'prefixes = ["10.0.0.0/16"]\n', "")
with Path(f"{RUN_DIRECTORY}/d/shop-1/config.toml").open("a") as config:
    config.write(
        f'\n[fallback]\nprefixes = ["{SERVER_ADDRESS}"]\nports ='
        f" [{PAYMENT_ENDPOINT[1]}]\n\n[[fallback.connector]]\n{connector}\n"
    )
gateways = start_single_shop()
wait_until_connected()

gateways["shop-1"].terminate()
gateways["shop-1"].wait()
gateways["hub-2"].kill()
run_shell(
    "shop",
    f"rm -r d/shop-1/state; mv d/store d/store-offline; '{BINARY}' cleanup; '{BINARY}' guard"
    " --config d/shop-1/config.toml",
)
start_process("shop", BINARY, "shop", "--config", "d/shop-1/config.toml")
delay = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 20)
report_verdict(
    delay is not None,
    "no payment passed in 20 s" if delay is None else f"payments pass after {delay} s",
)
