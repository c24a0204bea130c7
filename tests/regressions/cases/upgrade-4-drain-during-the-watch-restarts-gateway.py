"""`drain` ends a gateway, and returns after its exit.

Trigger: a shop is reloaded with an uplink that reaches no hub. 3 s later, while the old process
still waits for the new one to connect, the operator runs `nestgate drain`.
Expected: after "shop-1 has stopped" and exit status 0, no gateway runs.
Failure: the old process takes the drain for a crash, and starts the gateway again, which then
carries traffic.
CONTROL=1 runs `drain` after `upgrade` has returned.
"""

import atexit
import time

from harness.case import IS_CONTROL, kill_children, report_verdict
from harness.cluster import run_operator_command
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, start_thread

build_single_shop()
atexit.register(kill_children)
start_single_shop()
wait_until_connected()
edit_config("shop-1", 'interface = "wan0"', 'bind_address = "10.128.0.1"')
upgrade_command = start_thread(run_operator_command, "upgrade --config shop-1/config.toml", "shop")
upgrade_command.join(None if IS_CONTROL else 3)
exit_status, output = run_operator_command("drain --config shop-1/config.toml", "shop")
print(exit_status, output)
upgrade_command.join()
time.sleep(3)
is_running = run_operator_command("status --config shop-1/config.toml", "shop")[0] == 0
report_verdict(
    exit_status == 0 and not is_running,
    f"`drain` exited {exit_status}; afterwards is_running={is_running}, traffic"
    f" passes={is_echoed('lan', PAYMENT_ENDPOINT)}",
)
