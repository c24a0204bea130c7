"""In a merge the later change of a shop's key counts, and an enrollment counts from the issue of
its token (docs/trust.md).

Trigger: after a backup, a pending shop gets a token and enrolls a device. The store is restored
while no gateway runs. A second operator, whose files are as old, imports another device's key for
that shop, and pushes. Then the hub starts with its disk.
Expected: the shop has the imported key, and that device is served.
Failure: the earlier enrollment replaces the imported key, which is then revoked for good.
CONTROL=1 lets the first operator push after the enrollment, which signs it.
"""

import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import is_shop_served, run_on_host, run_setup, start_on_host
from harness.sockets import start_echo_server


def get_key(operator):
    return json.loads(run_setup("shops list --json", operator).splitlines()[-1])[-1]["key"]


def import_shop(key, operator):
    text = f"name,prefixes,key\noslo,10.128.0.0/24,{key}\n"
    Path(RUN_DIRECTORY, operator, "new.csv").write_text(text)
    run_setup("shops import new.csv", operator)


add_node("host")
run_setup("init d", ".")
run_setup("init other", ".")
imported_key = get_key("other")
run_shell(
    "host", "cp other/shop-1/gateway.key d/shop-1; sed -i s/shop-1/oslo/ d/shop-1/config.toml"
)
run_setup("shops revoke shop-1")
import_shop("", "d")
start_echo_server("host", ("127.0.0.1", 8080))
run_shell(
    "host",
    "mkdir second; cp -a d/operator.toml d/policy.key d/policy.toml d/*.signed second; "
    "ln -s ../d/store second; cp -a d/store backup",
)
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token oslo").splitlines()[-1])
hub, copy_path = start_on_host("hub-1"), Path(RUN_DIRECTORY, "d/hub-1/state/inventory.signed")
assert wait_until(copy_path.exists, 20) is not None, "set-up failed: the hub has no copy"
first_copy = copy_path.read_bytes()
assert run_on_host("enroll device --token-file token")[0] == 0, "set-up failed: no enrollment"
if IS_CONTROL:
    run_setup("policy push policy.toml")
seconds = wait_until(lambda: copy_path.read_bytes() != first_copy, 20)
assert seconds is not None, "set-up failed: the hub has not saved the enrollment"
time.sleep(2)
hub.kill()
hub.wait()

run_shell("host", "rm -r d/store; cp -a backup d/store")
import_shop(imported_key, "second")
run_setup("policy push policy.toml --after-restore 5", "second")
for name in "hub-1", "hub-2", "connector-1":
    start_on_host(name)
time.sleep(4)
run_setup("policy push policy.toml", "second")
start_on_host("shop-1")
is_served = wait_until(is_shop_served, 12) is not None
has_key = get_key("second") == imported_key
report_verdict(
    is_served and has_key,
    f"the shop has the imported key: {has_key}; that device is served: {is_served}",
)
