"""A table that is flushed while the gateway restores its rules stays empty, and all flows fail.

Trigger: a firewall script flushes two of the gateway's tables, one after the other. The script
tries several short pauses between the two commands.
Expected: the gateway restores its rules, and payments work again within 3 s.
Failure: the main table stays empty, no payment works, and the status names no problem.
CONTROL=1 waits 1 s between the two commands.
"""

import json
import time

from harness.case import BINARY, IS_CONTROL, report_verdict, wait_until
from harness.nodes import run_shell
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

PAUSES_S = [1] * 5 if IS_CONTROL else [milliseconds / 1000 for milliseconds in range(0, 120, 6)]

build_single_shop()
start_single_shop()
wait_until_connected()
for pause_s in PAUSES_S:
    run_shell(
        "shop",
        f"nft flush table ip nestgate_syn; sleep {pause_s}; nft flush table inet nestgate || true",
    )
    time.sleep(0.5)
    if wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 3) is None:
        recovery_s = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 20)
        [status] = json.loads(
            run_shell("shop", f"'{BINARY}' status --json --config d/shop-1/config.toml")
        )
        report_verdict(
            False,
            f"with a pause of {pause_s} s, no payment in 3 s; recovery in the next 20 s:"
            f" {recovery_s}; problems in the status: {status['problems']}",
        )
report_verdict(True, f"payments worked after each of {len(PAUSES_S)} pairs of flushes")
