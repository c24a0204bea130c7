"""A confirmed revocation closes the shop's tunnels, with a directory store set up as in
docs/installation.md.

Trigger: the store belongs to the gateways' user, and the operator runs `shops revoke` as root
with the umask 027.
Expected: the revoked shop loses its service, or the command fails.
Failure: "revoked shop-1", status 0, and `shops list` agrees. The new file has mode 640 and
belongs to root, so no hub or connector can read the store any more, and the shop keeps its
service.
CONTROL=1 uses the umask 022.
"""

import os
import shutil
import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, start_process
from harness.single_host import is_shop_served, run_on_host, run_setup, start_on_host
from harness.sockets import start_echo_server

SERVICE_USER_ID = 65534

add_node("host")
run_setup("init d", ".")
Path(RUN_DIRECTORY).chmod(0o755)
shutil.copy(BINARY, f"{RUN_DIRECTORY}/nestgate")
for name in "store", "hub-1", "hub-2", "connector-1":
    subprocess.run(
        ["chown", "-R", f"{SERVICE_USER_ID}:{SERVICE_USER_ID}", f"{RUN_DIRECTORY}/d/{name}"],
        check=True,
    )
for name in "hub-1", "hub-2", "connector-1":
    start_process(
        "host",
        "setpriv",
        f"--reuid={SERVICE_USER_ID}",
        f"--regid={SERVICE_USER_ID}",
        "--clear-groups",
        f"{RUN_DIRECTORY}/nestgate",
        name.split("-")[0],
        "--config",
        f"d/{name}/config.toml",
    )
start_on_host("shop-1")
start_echo_server("host", ("127.0.0.1", 8080))
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"

os.umask(0o022 if IS_CONTROL else 0o027)
status, _ = run_on_host("shops revoke shop-1")
is_served = wait_until(lambda: not is_shop_served(), 15) is None
report_verdict(
    status != 0 or not is_served,
    f"revoke status {status}; the shop carries traffic 15 s later: {is_served}",
)
