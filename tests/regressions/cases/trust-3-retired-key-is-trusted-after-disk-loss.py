"""A retired policy key stays retired.

Trigger: the key is rotated. While no gateway runs, the store is rolled back, the holder of the old
key pushes to it, and a hub starts with an empty state directory.
Expected: the hub refuses that version.
Failure: it trusts the `policy_key` of its configuration again.
CONTROL=1 keeps the hub's state directory.
"""

import json

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host

FORGED_VERSION = 50


def get_hub_version():
    status, output = run_on_host("status --config hub-1/config.toml --json")
    return json.loads(output)[0]["workers"][0]["policy_version"] if status == 0 else None


add_node("host")
run_setup("init d", ".")
run_shell(
    "host",
    "mkdir thief; cp -a d/*.* thief; ln -s ../d/store thief; "
    # Links keep the files' identities, as a snapshot of the file system does.
    "cp -al d/store snapshot",
)
gateways = [start_on_host(name) for name in ("hub-1", "hub-2", "connector-1", "shop-1")]
run_setup("policy rotate-key")
run_setup("policy status --wait 20s")
for process in gateways:
    process.kill()
    process.wait()

run_shell("host", "rm -r d/store; mv snapshot d/store")
run_setup(f"policy push policy.toml --version {FORGED_VERSION}", "thief")
if not IS_CONTROL:
    run_shell("host", "rm -r d/hub-1/state")
start_on_host("hub-1")
is_applied = wait_until(lambda: get_hub_version() == FORGED_VERSION, 20) is not None
report_verdict(not is_applied, f"the hub applies the retired key's version: {is_applied}")
