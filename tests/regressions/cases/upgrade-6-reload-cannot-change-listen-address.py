"""Only `workers`, `key_file`, the admin socket and the unit need a restart.

Trigger: a reload that changes `metrics_address` from 127.0.0.1:9464 to 0.0.0.0:9464 with a
token, and one that changes the `listen` of a [[forward]] from the LAN address to 0.0.0.0 with
the same port.
Expected: `upgrade` succeeds, and the new address answers.
Failure: each `upgrade` fails with "Address already in use", however often it is repeated.
CONTROL=1 also changes the ports.
"""

import atexit
import shutil
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, kill_children, report_verdict, wait_until
from harness.cluster import run_operator_command
from harness.single_shop import (
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

FORWARD = (
    '\n[[forward]]\ntransport = "tcp"\nlisten = "10.128.0.1:9583"\ndestination = "10.0.5.7:8583"\n'
)
build_single_shop()
atexit.register(kill_children)
edit_config("connector-1", "[gateway]\n", '[gateway]\nmetrics_address = "127.0.0.1:9464"\n')
with Path(f"{RUN_DIRECTORY}/d/shop-1/config.toml").open("a") as file:
    file.write(FORWARD)
shutil.copy(f"{RUN_DIRECTORY}/d/metrics.token", f"{RUN_DIRECTORY}/d/connector-1/")
start_single_shop()
wait_until_connected()

port_offset = IS_CONTROL
edit_config(
    "connector-1",
    '"127.0.0.1:9464"',
    f'"0.0.0.0:{9464 + port_offset}"\nmetrics_token_file = "metrics.token"',
)
edit_config("shop-1", "10.128.0.1:9583", f"0.0.0.0:{9583 + port_offset}")
exit_statuses = {
    "metrics_address": run_operator_command("upgrade --config connector-1/config.toml", "dc")[0],
    "forward": run_operator_command("upgrade --config shop-1/config.toml", "shop")[0],
}


def has_status():
    return (
        run_operator_command(
            f"status --remote 10.0.5.1:{9464 + port_offset} --token-file metrics.token", "app"
        )[0]
        == 0
    )


def has_forward():
    return is_echoed("shop", ("127.0.0.1", 9583 + port_offset))


answers = [wait_until(test, 8) is not None for test in (has_status, has_forward)]
report_verdict(
    not any(exit_statuses.values()) and all(answers),
    f"exit statuses {exit_statuses}; the new addresses answer: {answers}",
)
