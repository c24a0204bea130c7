"""Gateways and operators of release 0.2.1 work beside an inventory with labels and removed shops.

Trigger: this release imports labels, and all gateways of 0.2.1 start. An operator of 0.2.1 then
imports enough shops to replace the store's base, and this release removes the running shop.
Expected: the shop is served until its removal, and the labels outlast the commit by 0.2.1.
CONTROL=1 leaves out that commit.
"""

import json
import os
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell, start_process
from harness.single_host import is_shop_served
from harness.sockets import start_echo_server

OLD_BINARY = os.environ["LATEST_RELEASE_BINARY"]
HEADER, KEPT_ROW = "name,prefixes,Fiber carrier\n", "kept,10.1.0.0/24,Telia\n"


def import_shops(binary, text, options=""):
    Path(RUN_DIRECTORY, "d/new.csv").write_text(text)
    run_shell("host", f"cd d; {binary} shops import new.csv {options}")


def list_shops(binary):
    run_shell("host", f"cd d; {binary} shops list --json > shops.json")
    return {it["name"]: it for it in json.loads(Path(RUN_DIRECTORY, "d/shops.json").read_text())}


add_node("host")
run_shell("host", f"{OLD_BINARY} init d")
start_echo_server("host", ("127.0.0.1", 8080))
import_shops(BINARY, HEADER + KEPT_ROW)
for name in "hub-1", "hub-2", "connector-1", "shop-1":
    start_process("host", OLD_BINARY, name[:-2], "--config", f"d/{name}/config.toml")
is_served = wait_until(is_shop_served, 20) is not None
if not IS_CONTROL:
    rows = "".join(f"old-{index},10.2.{index}.0/24\n" for index in range(70))
    # That release would overwrite the copy of the inventory, which has the labels.
    run_shell("host", "mkdir second; cp -a d/*.* second; ln -s ../d/store second")
    Path(RUN_DIRECTORY, "second/new.csv").write_text("name,prefixes\n" + rows)
    run_shell("host", f"cd second; {OLD_BINARY} shops import new.csv")
run_shell("host", f"cd d; {BINARY} shops token kept; rm inventory.signed")
labels = list_shops(BINARY)["kept"]["labels"]
import_shops(BINARY, HEADER + KEPT_ROW, "--remove-missing --max-removals 71")
is_cut_off = wait_until(lambda: not is_shop_served(), 20) is not None
state = list_shops(OLD_BINARY)["shop-1"]["state"]
report_verdict(
    is_served and is_cut_off and (labels, state) == ({"fiber_carrier": "Telia"}, "revoked"),
    f"served: {is_served}; cut off: {is_cut_off}; labels: {labels}; state in 0.2.1: {state}",
)
