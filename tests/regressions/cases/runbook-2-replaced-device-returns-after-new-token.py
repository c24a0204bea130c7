"""A replaced device stays revoked after a rollback of the store (SHOP-7, SHOP-8).

Trigger: a new device of shop-1 enrolls through hub-1, which revokes the old device's key. The store
is rolled back to before that while no gateway runs. The operator sees an unused token, and issues
another. Then hub-1 starts with its disk, the operator pushes, and hub-2 and the connector, which
were down at the enrollment, start too.
Expected: the old device is not served, and `shops list` does not show its key.
Failure: only hub-1 knows of the revocation, and never tells the others.
CONTROL=1 omits the second token.
"""

import json
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import is_shop_served, run_setup, start_on_host
from harness.sockets import start_echo_server


def get_key():
    return json.loads(run_setup("shops list --json").splitlines()[-1])[0]["key"]


add_node("host")
run_setup("init d", ".")
start_echo_server("host", ("127.0.0.1", 8080))
old_key = get_key()
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token shop-1").splitlines()[-1])
# Links keep the files' identities, as a snapshot of the file system does.
run_shell("host", "cp -al d/store snapshot")
hub, copy_path = start_on_host("hub-1"), Path(RUN_DIRECTORY, "d/hub-1/state/inventory.signed")
assert wait_until(copy_path.exists, 20) is not None, "set-up failed: the hub has no copy"
first_copy = copy_path.read_bytes()
run_setup("enroll device --token-file token")
seconds = wait_until(lambda: copy_path.read_bytes() != first_copy, 20)
assert seconds is not None, "set-up failed: the hub has not saved the enrollment"
hub.kill()
hub.wait()

run_shell("host", "rm -r d/store; mv snapshot d/store")
if not IS_CONTROL:
    run_setup("shops token shop-1")
start_on_host("hub-1")
time.sleep(4)
run_setup("policy push policy.toml")
for name in "hub-2", "connector-1", "shop-1":
    start_on_host(name)
is_served = wait_until(is_shop_served, 12) is not None
is_listed = get_key() == old_key
report_verdict(
    not is_served and not is_listed,
    f"the replaced device is served: {is_served}; `shops list` shows its key: {is_listed}",
)
