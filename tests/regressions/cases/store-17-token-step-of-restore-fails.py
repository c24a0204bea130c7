"""The documented steps after a restore work, and a token enrolls one key.

Trigger: a token is used after the backup. The store and the hubs' disks are lost, and the store
is restored. The operator follows docs/store.md: step 1 "replace tokens used since then", step 2
`policy push --after-restore`.
Expected: the used token is invalid before the store serves enrollments again.
Failure: `shops token` refuses a restored store, so step 1 is impossible. After step 2 the used
token enrolls a second key.
CONTROL=1 revokes the shop in step 1 instead.
"""

import shutil
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node
from harness.single_host import run_on_host, run_setup, start_on_host

add_node("host")
run_setup("init d --hub 127.0.0.1:7000", ".")
with Path(f"{RUN_DIRECTORY}/d/new.csv").open("w") as file:
    file.write("name,prefixes\nshop-2,10.128.1.0/24\n")
run_setup("shops import new.csv")
with Path(f"{RUN_DIRECTORY}/d/token").open("w") as file:
    file.write(run_setup("shops token shop-2"))
shutil.copytree(f"{RUN_DIRECTORY}/d/store", f"{RUN_DIRECTORY}/d/backup")
hub = start_on_host("hub-1")
assert (
    wait_until(lambda: run_on_host("enroll first-device --token-file token")[0] == 0, 10)
    is not None
)

hub.kill()
hub.wait()
shutil.rmtree(f"{RUN_DIRECTORY}/d/hub-1/state")
Path(f"{RUN_DIRECTORY}/d/hub-1/state").mkdir()
Path(f"{RUN_DIRECTORY}/d/store").rename(f"{RUN_DIRECTORY}/d/lost")
shutil.copytree(f"{RUN_DIRECTORY}/d/backup", f"{RUN_DIRECTORY}/d/store")
start_on_host("hub-1")

step_status, _ = run_on_host("shops revoke shop-2" if IS_CONTROL else "shops token shop-2")
run_setup("policy push policy.toml --after-restore 1")
time.sleep(2)
is_used_twice = run_on_host("enroll second-device --token-file token")[0] == 0
report_verdict(
    step_status == 0 and not is_used_twice,
    f"status of step 1: {step_status}; the token enrolls a second key: {is_used_twice}",
)
