"""A gateway whose `policy_key` is the current key refuses a retired one, whatever it has lost.

Trigger: as in trust-3, but the hub's configuration is updated after the rotation.
Expected: the hub rejects the retired key's store, and applies no version.
CONTROL=1 keeps the store, and expects the hub to apply its version.
"""

import json
import re
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host


def get_hub_version():
    status, output = run_on_host("status --config hub-1/config.toml --json")
    return json.loads(output)[0]["workers"][0]["policy_version"] if status == 0 else None


def has_rejected_store():
    return "the signature does not match" in Path(RUN_DIRECTORY, "host.log").read_text()


add_node("host")
run_setup("init d", ".")
run_shell(
    "host",
    "mkdir thief; cp -a d/*.* thief; ln -s ../d/store thief; "
    # Links keep the files' identities, as a snapshot of the file system does.
    "cp -al d/store snapshot",
)
key = run_setup("policy rotate-key").split()[-1]
path = Path(RUN_DIRECTORY, "d/hub-1/config.toml")
path.write_text(re.sub(r'policy_key = ".*"', f'policy_key = "{key}"', path.read_text()))
if not IS_CONTROL:
    run_shell("host", "rm -r d/store; mv snapshot d/store")
    run_setup("policy push policy.toml --version 50", "thief")
start_on_host("hub-1")
wait_until(lambda: get_hub_version() or has_rejected_store(), 20)
wait_until(get_hub_version, 3)
result = get_hub_version(), has_rejected_store()
report_verdict(
    result == ((2, False) if IS_CONTROL else (None, True)),
    f"the hub's version, and whether it has rejected the store: {result}",
)
