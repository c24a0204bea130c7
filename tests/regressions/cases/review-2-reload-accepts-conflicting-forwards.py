"""A reload that succeeds leaves a configuration with which the gateway can start (UPG-1, UPG-3).

Trigger: a reload moves a TCP forward from 127.0.0.1:8081 to 0.0.0.0:8081. A later reload adds a
forward on 127.0.0.1:8081 above it. The shop then restarts.
Expected: the second reload is refused, or the restart works.
Failure: the reload succeeds, and the next start exits with "Address already in use".
CONTROL=1 starts the shop with the wildcard, so that the first reload changes nothing.
"""

import os
import re
import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, is_alive
from harness.single_host import is_shop_served, run_on_host, run_setup, start_on_host
from harness.sockets import start_echo_server

CONFIG, UPGRADE = Path(RUN_DIRECTORY, "d/shop-1/config.toml"), "upgrade --config shop-1/config.toml"

add_node("host")
run_setup("init d", ".")
head, specific = CONFIG.read_text().split("[[forward]]")
wildcard = specific.replace("127.0.0.1:8081", "0.0.0.0:8081")
if IS_CONTROL:
    CONFIG.write_text(f"{head}[[forward]]{wildcard}")
for name in "hub-1", "hub-2", "connector-1", "shop-1":
    start_on_host(name)
start_echo_server("host", ("127.0.0.1", 8080))
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"
CONFIG.write_text(f"{head}[[forward]]{wildcard}")
run_setup(UPGRADE)
time.sleep(2)
CONFIG.write_text(f"{head}[[forward]]{specific}\n[[forward]]{wildcard}")
status, output = run_on_host(UPGRADE)
if status != 0:
    report_verdict(is_shop_served(), "the reload is refused")
process_id = int(re.search(r"process (\d+) has taken", output)[1])
os.kill(process_id, signal.SIGTERM)
wait_until(lambda: not is_alive(process_id), 15)
time.sleep(1)
shop = start_on_host("shop-1")
is_served = wait_until(is_shop_served, 10) is not None
last_line = Path(RUN_DIRECTORY, "host.log").read_text().splitlines()[-1]
report_verdict(
    is_served, f"the reload succeeds; exit status of the start: {shop.poll()}; {last_line}"
)
