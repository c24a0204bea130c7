"""An upgrade in place also works backward, and removes the rules that the release does not know.

Trigger: that of upgrade-7, but the shop returns to 0.1.0 with `--take-over`.
Expected: the flows between the LANs pass again, at the latest after a push without access
rules.
Failure: the old process asks its own admin thread for the successor's status, gets no answer,
and leaves its rules. The flows stay blocked by a policy that is no longer in force.
CONTROL=1 returns with `nestgate upgrade`. PREVIOUS_BINARY is the path of 0.1.0.
"""

import atexit
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness import single_shop
from harness.case import (
    BINARY,
    IS_CONTROL,
    RUN_DIRECTORY,
    kill_children,
    report_verdict,
    wait_until,
)
from harness.nodes import add_node, connect_nodes, enter_namespace, start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, start_echo_server

PREVIOUS_BINARY, PROGRAM = os.environ["PREVIOUS_BINARY"], f"{RUN_DIRECTORY}/nestgate"
PRINTER = ("10.129.0.10", 9100)
ACCESS_RULES = """
[[segment]]
name = "tills"
prefix_positions = [1]
[[access]]
action = "allow"
from = ["tills"]
to = ["datacentre"]
[[access]]
action = "deny"
"""


def install_program(path):
    shutil.copy(path, PROGRAM + ".new")
    Path(PROGRAM + ".new").rename(PROGRAM)


def run_command(arguments, node="hub"):
    with enter_namespace(node):
        subprocess.run(
            [PROGRAM, *arguments.split()], cwd=f"{RUN_DIRECTORY}/d", check=True, timeout=40
        )


def push_policy(text):
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("w") as file:
        file.write(text)
    run_command("policy push policy.toml")


install_program(PREVIOUS_BINARY)
single_shop.BINARY = PROGRAM
build_single_shop()
atexit.register(kill_children)
add_node("printer")
connect_nodes("printer", "eth0", PRINTER[0], "shop", "lan1", "10.129.0.1")
edit_config("shop-1", '["lan0"]', '["lan0", "lan1"]')
inventory = (
    Path(f"{RUN_DIRECTORY}/d/shops.csv")
    .read_text()
    .replace("10.128.0.0/24", "10.128.0.0/24 10.129.0.0/24")
)
with Path(f"{RUN_DIRECTORY}/d/shops.csv").open("w") as file:
    file.write(inventory)
run_command("shops import shops.csv")
open_policy = Path(f"{RUN_DIRECTORY}/d/policy.toml").read_text()
push_policy(open_policy + ACCESS_RULES)
start_single_shop()
wait_until_connected()
start_echo_server("printer", PRINTER)
assert is_echoed("lan", PRINTER), "set-up failed: 0.1.0 does not route between the LANs"

install_program(BINARY)
run_command("upgrade --config shop-1/config.toml", "shop")
time.sleep(5)
install_program(PREVIOUS_BINARY)
if IS_CONTROL:
    run_command("upgrade --config shop-1/config.toml", "shop")
else:
    start_process("shop", PROGRAM, "shop", "--config", "d/shop-1/config.toml", "--take-over")
time.sleep(5)
assert is_echoed("lan", PAYMENT_ENDPOINT), "set-up failed: 0.1.0 carries no traffic"
passes_after_rollback = is_echoed("lan", PRINTER)
push_policy(open_policy)
run_command("policy status --wait 20s")
passes_after_push = wait_until(lambda: is_echoed("lan", PRINTER), 5) is not None
report_verdict(
    passes_after_rollback and passes_after_push,
    f"flows between the LANs pass after the rollback: {passes_after_rollback}; with no access rule:"
    f" {passes_after_push}",
)
