"""A withdrawn token stays withdrawn, also if the policy key is rotated on a rolled-back store.

Trigger: a pending shop's token is withdrawn. The store is rolled back while no gateway runs, and a
second operator, whose files are as old, rotates the key. Then hub-1 starts with its disk, and
hub-2 with none.
Expected: no client has the token, and it enrolls no device.
Failure: a retired key has signed the withdrawal, so the merge ignores it.
CONTROL=1 lets the second operator issue a token instead.
"""

import json
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host


def has_token():
    shops = json.loads(run_setup("shops list --json", "second").splitlines()[-1])
    return any(shop["token_expires_at"] for shop in shops if shop["name"] == "oslo")


add_node("host")
run_setup("init d", ".")
Path(RUN_DIRECTORY, "d/new.csv").write_text("name,prefixes\noslo,10.1.0.0/24\n")
run_setup("shops import new.csv")
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token oslo").splitlines()[-1])
run_shell(
    "host",
    "mkdir second; cp -a d/*.* second; ln -s ../d/store second; "
    # A link keeps the file's identity, as a snapshot of the file system does.
    "ln d/store/state/inventory snapshot",
)
run_setup("shops revoke oslo")
hub = start_on_host("hub-1")
is_saved = wait_until(Path(RUN_DIRECTORY, "d/hub-1/state/inventory.signed").exists, 20) is not None
assert is_saved, "set-up failed: hub-1 has no inventory"
hub.kill()
hub.wait()

run_shell("host", "mv snapshot d/store/state/inventory")
run_setup("shops token shop-1" if IS_CONTROL else "policy rotate-key", "second")
start_on_host("hub-1")
is_withdrawn = wait_until(lambda: not has_token(), 20) is not None
start_on_host("hub-2")
is_enrolled = wait_until(lambda: run_on_host("enroll device --token-file token")[0] == 0, 3)
report_verdict(
    is_withdrawn and is_enrolled is None,
    f"the token is withdrawn: {is_withdrawn}; it enrolls a device: {is_enrolled is not None}",
)
