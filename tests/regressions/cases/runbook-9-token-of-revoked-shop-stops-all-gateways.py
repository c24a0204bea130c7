"""No accepted command or enrollment makes the inventory invalid (SHOP-3, SHOP-8, POL-4).

Trigger: a replacement device of shop-1 enrolls, and the operator sees that. The store is rolled
back while no gateway runs, and a second operator issues another token. The first operator gives the
prefix of shop-1, whose key is revoked, to a new shop. Then the token is used.
Expected: the import or the enrollment is refused, and hubs go on applying versions.
Failure: two shops have one prefix. A running hub applies no further push, and `shops list` fails.
CONTROL=1 gives the new shop another prefix.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host


def issue_token(operator):
    token = run_setup("shops token shop-1", operator).splitlines()[-1]
    Path(RUN_DIRECTORY, "d/token").write_text(token)


add_node("host")
run_setup("init d", ".")
issue_token("d")
run_shell(
    "host",
    "mkdir second; cp -a d/*.* second; ln -s ../d/store second; "
    # Links keep the files' identities, as a snapshot of the file system does.
    "cp -al d/store snapshot",
)
hub = start_on_host("hub-1")
seconds = wait_until(lambda: run_on_host("enroll device-1 --token-file token")[0] == 0, 20)
assert seconds is not None, "set-up failed: no enrollment"
run_setup("shops list")
hub.kill()
hub.wait()

run_shell("host", "rm -r d/store; mv snapshot d/store")
issue_token("second")
start_on_host("hub-1")
time.sleep(2)
run_setup("shops list")
prefix = "10.129.0.0/24" if IS_CONTROL else "10.128.0.0/24"
Path(RUN_DIRECTORY, "d/new.csv").write_text(f"name,prefixes\noslo,{prefix}\n")
run_on_host("shops import new.csv")
run_on_host("enroll device-2 --token-file token")
time.sleep(2)
run_setup("policy push policy.toml")
start_on_host("hub-2")
log_path = Path(RUN_DIRECTORY, "host.log")
wait_until(lambda: log_path.read_text().count("applied a policy version=2") == 2, 10)
applied_count = log_path.read_text().count("applied a policy version=2")
status, output = run_on_host("shops list")
report_verdict(
    applied_count == 2 and status == 0,
    f"{applied_count} of 2 hubs apply the push; `shops list` exits with {status}: {output[:120]!r}",
)
