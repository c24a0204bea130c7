"""Names match regardless of letter case, and a merge keeps a lost enrollment (docs/trust.md).

Trigger: after a backup, the operator imports "Hauptstraße" with a device's key. The store is
restored while no gateway runs. A second operator, whose files are as old, imports that shop again
as "HAUPTSTRASSE", without a key, and pushes. Then the hub starts with its disk.
Expected: the shop has its key, and its device is served.
Failure: the merge takes them for two shops with one prefix, and drops the enrolled one.
CONTROL=1 spells it "HAUPTSTRAßE".
"""

import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import is_shop_served, run_setup, start_on_host
from harness.sockets import start_echo_server


def list_shops(operator):
    return json.loads(run_setup("shops list --json", operator).splitlines()[-1])


def import_shop(name, key, operator):
    text = f"name,prefixes,key\n{name},10.128.0.0/24,{key}\n"
    Path(RUN_DIRECTORY, operator, "new.csv").write_text(text, encoding="utf-8")
    run_setup("shops import new.csv", operator)


add_node("host")
run_setup("init d", ".")
run_setup("init other", ".")
key = list_shops("other")[0]["key"]
run_shell("host", "cp other/shop-1/gateway.key d/shop-1")
run_shell("host", "sed -i s/shop-1/Hauptstraße/ d/shop-1/config.toml")
run_setup("shops revoke shop-1")
start_echo_server("host", ("127.0.0.1", 8080))
run_shell(
    "host",
    "mkdir second; cp -a d/operator.toml d/policy.key d/policy.toml d/*.signed second; "
    "ln -s ../d/store second; cp -a d/store backup",
)
import_shop("Hauptstraße", key, "d")
hub, copy_path = start_on_host("hub-1"), Path(RUN_DIRECTORY, "d/hub-1/state/inventory.signed")
assert wait_until(copy_path.exists, 20) is not None, "set-up failed: the hub has no copy"
hub.kill()
hub.wait()

run_shell("host", "rm -r d/store; cp -a backup d/store")
import_shop("HAUPTSTRAßE" if IS_CONTROL else "HAUPTSTRASSE", "", "second")
run_setup("policy push policy.toml --after-restore 5", "second")
for name in "hub-1", "hub-2", "connector-1":
    start_on_host(name)
time.sleep(5)
run_setup("policy push policy.toml", "second")
start_on_host("shop-1")
is_served = wait_until(is_shop_served, 15) is not None
states = {shop["name"]: shop["state"] for shop in list_shops("second")}
report_verdict(is_served, f"the device is served: {is_served}; {states}")
