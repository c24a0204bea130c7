"""`upgrade` reports its outcome, and can roll back, whatever the size of the configuration.

Trigger: a connector with one [[forward]] for each of 2,000 shops is reloaded with no change,
and then with a `bind_address` that reaches no hub.
Expected: the first `upgrade` exits 0, and the second is rolled back.
Failure: it exits 2 with "the upgrade failed: " and no cause, although the new process has taken
over. The old process has exited with "Argument list too long", so nothing watches the new one.
CONTROL=1 has 200 forwards.
"""

import atexit
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, kill_children, report_verdict
from harness.cluster import run_operator_command
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

FORWARD_COUNT = 200 if IS_CONTROL else 2000
build_single_shop()
atexit.register(kill_children)
with Path(f"{RUN_DIRECTORY}/d/connector-1/config.toml").open("a") as file:
    for index in range(FORWARD_COUNT):
        file.write(
            f'\n[[forward]]\ntransport = "tcp"\nlisten = "10.0.5.1:{20000 + index}"\n'
            f'destination = "10.{128 + index // 256}.{index % 256}.10:22"\n'
        )
old_process = start_single_shop()["connector-1"]
wait_until_connected()
exit_status, output = run_operator_command("upgrade --config connector-1/config.toml", "dc")
time.sleep(1)
edit_config("connector-1", "[gateway]\n", 'bind_address = "10.0.5.1"\n[gateway]\n')
_, second_output = run_operator_command("upgrade --config connector-1/config.toml", "dc")
is_rolled_back = "run again" in second_output and is_echoed("lan", PAYMENT_ENDPOINT, timeout=5)
report_verdict(
    exit_status == 0 and is_rolled_back,
    f"`upgrade` exited {exit_status} ({output!r}); exit status of the old process:"
    f" {old_process.poll()}; rolled back with traffic: {is_rolled_back}",
)
