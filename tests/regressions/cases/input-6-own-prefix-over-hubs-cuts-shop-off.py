"""An import is validated, and no central change cuts a shop off for good.

Trigger: a running shop's row gets a second, wrong prefix, which contains the hubs' addresses.
The operator imports the corrected row 5 s later.
Expected: the import is rejected, or the shop works again after the correction.
Failure: the shop's own nftables rule rejects its tunnel packets, so the correction never
arrives. The prefix is saved in the state directory, so a restart does not help: somebody must
delete a file on the shop's device.
CONTROL=1 uses a wrong prefix that does not contain the hubs.
"""

import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

WRONG_PREFIX = "192.0.3.0/24" if IS_CONTROL else "192.0.2.0/24"


def import_prefixes(prefixes):
    with Path(f"{RUN_DIRECTORY}/d/new.csv").open("w") as file:
        file.write(f"name,prefixes\nshop-1,{prefixes}\n")
    return subprocess.run(
        [BINARY, "shops", "import", "new.csv"],
        cwd=f"{RUN_DIRECTORY}/d",
        capture_output=True,
        text=True,
    )


build_single_shop()
gateways = start_single_shop()
wait_until_connected()
print("wrong row:", import_prefixes(f"10.128.0.0/24 {WRONG_PREFIX}"))
# The hub sends a changed row with its next answer.
wait_until(lambda: not is_echoed("lan", PAYMENT_ENDPOINT), 10)
time.sleep(5)
import_prefixes("10.128.0.0/24").check_returncode()
works_after_correction = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 25) is not None

gateways["shop-1"].terminate()
gateways["shop-1"].wait()
start_process("shop", BINARY, "shop", "--config", "d/shop-1/config.toml")
works_after_restart = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 20) is not None
print(*Path(f"{RUN_DIRECTORY}/shop.log").read_text().splitlines(True)[-4:], sep="")
report_verdict(
    works_after_correction and works_after_restart,
    f"payments work after the correction: {works_after_correction}; after a restart of the shop:"
    f" {works_after_restart}",
)
