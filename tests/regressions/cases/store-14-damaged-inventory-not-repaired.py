"""An invalid inventory in the store is logged and ignored, and the next push repairs it.

Trigger: the value of state/inventory is damaged in its first bytes; here the file is truncated
to 0 bytes.
Expected: `policy push` repairs the store, and a restarted hub uses its inventory.signed
meanwhile.
Failure: every push and every `shops` command fails, so no shop can be revoked, and a restarted
hub serves no shop.
CONTROL=1 damages the value after its header.
"""

import os
import time

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node
from harness.single_host import is_shop_served, run_on_host, run_setup, start_on_host
from harness.sockets import start_echo_server

add_node("host")
run_setup("init d --hub 127.0.0.1:7000", ".")
hub = start_on_host("hub-1")
start_on_host("connector-1")
start_on_host("shop-1")
start_echo_server("host", ("127.0.0.1", 8080))
run_setup("policy status --wait 20s")
time.sleep(1)

os.truncate(f"{RUN_DIRECTORY}/d/store/state/inventory", 30 if IS_CONTROL else 0)
hub.kill()
hub.wait()
start_on_host("hub-1")
is_served = wait_until(is_shop_served, 15) is not None
push_status, _ = run_on_host("policy push policy.toml")
report_verdict(
    is_served and push_status == 0,
    f"shop served after the hub's restart: {is_served}; push status {push_status}",
)
