"""A restored or copied store serves no policy, inventory or enrollment until `policy push
--after-restore`.

Trigger: a directory store is restored with a file copy over the existing directory (`cp -a
backup/. store`; `rsync -a --delete` does the same). The changes since the backup were
revocations, and no policy push.
Expected: the store counts as restored, so a hub that starts with an empty state directory
serves nothing.
Failure: only the identity of the file state/policy is checked, and that file keeps its inode.
The store serves the old inventory: the revoked shop carries traffic, and a revoked token
enrolls a device.
CONTROL=1 deletes the directory before the copy.
"""

import shutil
import subprocess
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node
from harness.single_host import is_shop_served, run_on_host, run_setup, start_on_host
from harness.sockets import start_echo_server

add_node("host")
run_setup("init d", ".")
with Path(f"{RUN_DIRECTORY}/d/new.csv").open("w") as file:
    file.write("name,prefixes\nshop-2,10.128.1.0/24\n")
run_setup("shops import new.csv")
with Path(f"{RUN_DIRECTORY}/d/token").open("w") as file:
    file.write(run_setup("shops token shop-2"))
subprocess.run(["cp", "-a", "store", "backup"], cwd=f"{RUN_DIRECTORY}/d", check=True)
run_setup("shops revoke shop-1 shop-2")

if IS_CONTROL:
    shutil.rmtree(f"{RUN_DIRECTORY}/d/store")
subprocess.run(["cp", "-a", "backup/.", "store"], cwd=f"{RUN_DIRECTORY}/d", check=True)

for gateway in "hub-1", "hub-2", "connector-1", "shop-1":
    start_on_host(gateway)
start_echo_server("host", ("127.0.0.1", 8080))
is_served = wait_until(is_shop_served, 10) is not None
is_enrolled = run_on_host("enroll shop-2 --token-file token")[0] == 0
report_verdict(
    not is_served and not is_enrolled,
    f"revoked shop carries traffic: {is_served}; revoked token enrolls: {is_enrolled}",
)
