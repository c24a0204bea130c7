"""`upgrade` needs no hub or store, and fails only in the documented cases.

Trigger: a shop with `[fallback]` has started while the store and one hub are down, and takes
payments. It is reloaded.
Expected: `upgrade` exits 0, because the new process carries the same traffic as the old one.
Failure: after 10 s it exits 2 with "the new process has taken over, but carries no traffic",
while every payment passes.
CONTROL=1 leaves the store running.
"""

import atexit
import re
from pathlib import Path

from harness.case import (
    BINARY,
    IS_CONTROL,
    RUN_DIRECTORY,
    kill_children,
    report_verdict,
    wait_until,
)
from harness.cluster import run_operator_command
from harness.nodes import start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

build_single_shop()
atexit.register(kill_children)
connector_key = re.search(
    r'name = "connector-1"\n(key = .*)',
    Path(f"{RUN_DIRECTORY}/d/policy.toml").read_text(),
)[1]
with Path(f"{RUN_DIRECTORY}/d/shop-1/config.toml").open("a") as file:
    file.write(
        f'\n[fallback]\nprefixes = ["{SERVER_ADDRESS}"]\nports = [8583]\n'
        f'[[fallback.connector]]\nname = "connector-1"\n{connector_key}\n'
    )
processes = start_single_shop()
wait_until_connected()
if not IS_CONTROL:
    Path(f"{RUN_DIRECTORY}/d/store").rename(f"{RUN_DIRECTORY}/d/unreachable-store")
for name in ("hub-2", "shop-1"):
    processes[name].kill()
    processes[name].wait()
start_process("shop", BINARY, "shop", "--config", "d/shop-1/config.toml")
assert wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 20) is not None, (
    "set-up failed: no payment passes"
)
exit_status, output = run_operator_command("upgrade --config shop-1/config.toml", "shop")
has_traffic = is_echoed("lan", PAYMENT_ENDPOINT)
report_verdict(
    exit_status == 0 and has_traffic,
    f"payments pass: {has_traffic}; `upgrade` exited {exit_status}: {output}",
)
