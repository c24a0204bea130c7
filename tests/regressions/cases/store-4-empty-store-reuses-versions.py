"""Once an operator with a later version reads the store, no version number is reused.

Trigger: all etcd disks are lost at version 5. The operator, whose policy.signed has version 5,
creates the cluster again and fills it as docs/store.md says: `store run --new-cluster`, `policy
push`, `shops import`.
Expected: the push is refused until --after-restore, or gets a number above 5; a confirmed push
takes effect.
Failure: "pushed version 1", which also overwrites the operator's policy.signed. The shop
ignores the push, and the hubs replace it with the shop's lost version 5.
CONTROL=1 passes --after-restore 5.
"""

import re
import shutil
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node
from harness.single_host import is_shop_served, run_on_host, run_setup, start_members, start_on_host
from harness.sockets import start_echo_server

ETCD_OPTIONS = "--etcd 127.0.0.1:2379 --etcd 127.0.0.1:2389 --etcd 127.0.0.1:2399"

add_node("host")
run_setup(f"init d {ETCD_OPTIONS}", ".")
processes = start_members("--new-cluster")
for _ in range(5):
    run_setup("policy push policy.toml")
run_setup("shops import shops.csv")
data_centre_gateways = ["hub-1", "hub-2", "connector-1"]
processes += [start_on_host(name) for name in data_centre_gateways]
start_on_host("shop-1")
start_echo_server("host", ("127.0.0.1", 8080))
run_setup("policy status --wait 20s")
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"

# Hubs and members share their hosts, as in docs/deployment.md, so they lose their disks together.
for process in processes:
    process.kill()
    process.wait()
for number in 1, 2, 3:
    shutil.rmtree(f"{RUN_DIRECTORY}/d/etcd/member-{number}/data")
for name in data_centre_gateways:
    shutil.rmtree(f"{RUN_DIRECTORY}/d/{name}/state")
    Path(f"{RUN_DIRECTORY}/d/{name}/state").mkdir()
start_members("--new-cluster")

with (
    Path(f"{RUN_DIRECTORY}/d/policy.toml").open() as source,
    Path(f"{RUN_DIRECTORY}/d/restricted.toml").open("w") as target,
):
    target.write(source.read().replace("[[service]]\n", "[[service]]\nports = [8583]\n"))
status, output = run_on_host(
    "policy push restricted.toml" + (" --after-restore 5" if IS_CONTROL else "")
)
if status != 0:
    report_verdict(True, "the push to the empty store was refused")
version = int(re.search(r"pushed version (\d+)", output)[1])
run_setup("shops import shops.csv")
for name in data_centre_gateways:
    start_on_host(name)
time.sleep(8)
with Path(f"{RUN_DIRECTORY}/host.log").open() as log:
    last_applied = re.findall(r"applied a policy version=(\d+)", log.read())[-5:]
report_verdict(
    version > 5,
    f"pushed version {version} after version 5; last versions that gateways applied:"
    f" {last_applied}",
)
