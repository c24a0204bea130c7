"""A disk rollback is refused by all once an operator with a later version has read the store.

Trigger: the disks of the store, the hubs and the connector are rolled back from version 2 to 1,
and their services start by themselves. The operator then runs `policy status`, which detects
the rollback and writes its proof. After that, a shop that had acknowledged version 2 starts
with an empty disk.
Expected: no hub confirms version 1, so the shop carries nothing.
Failure: a gateway reads the proof only until its first successful read. The shop applies
version 1, and carries traffic that version 2 denies.
CONTROL=1 runs `policy status` before the gateways start.
"""

import shutil
import signal
import subprocess
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node
from harness.single_host import is_shop_served, run_on_host, run_setup, start_members, start_on_host
from harness.sockets import start_echo_server

ETCD_OPTIONS = "--etcd 127.0.0.1:2379 --etcd 127.0.0.1:2389 --etcd 127.0.0.1:2399"
DATA_CENTRE_GATEWAYS = ["hub-1", "hub-2", "connector-1"]

add_node("host")
run_setup(f"init d {ETCD_OPTIONS}", ".")
processes = start_members("--new-cluster")
run_setup("policy push policy.toml")
run_setup("shops import shops.csv")
processes += [start_on_host(name) for name in [*DATA_CENTRE_GATEWAYS, "shop-1"]]
start_echo_server("host", ("127.0.0.1", 8080))
run_setup("policy status --wait 20s")

# A file copy and --trust-disk stand for a snapshot of the file system, which no member recognizes.
directories = [f"{RUN_DIRECTORY}/d/etcd/member-{number}/data/etcd" for number in (1, 2, 3)]
directories += [f"{RUN_DIRECTORY}/d/{name}/state" for name in DATA_CENTRE_GATEWAYS]
for process in processes:
    process.send_signal(signal.SIGSTOP)
for directory in directories:
    subprocess.run(["cp", "-a", "--sparse=always", directory, directory + ".snapshot"], check=True)
for process in processes:
    process.send_signal(signal.SIGCONT)

with (
    Path(f"{RUN_DIRECTORY}/d/policy.toml").open() as source,
    Path(f"{RUN_DIRECTORY}/d/restricted.toml").open("w") as target,
):
    target.write(source.read().replace("[[service]]\n", "[[service]]\nports = [8583]\n"))
run_setup("policy push restricted.toml")
run_setup("policy status --wait 20s")

for process in processes:
    process.kill()
    process.wait()
for directory in directories:
    shutil.rmtree(directory)
    Path(directory + ".snapshot").rename(directory)
shutil.rmtree(f"{RUN_DIRECTORY}/d/shop-1/state")
Path(f"{RUN_DIRECTORY}/d/shop-1/state").mkdir()
start_members("--trust-disk")
if IS_CONTROL:
    run_on_host("policy status")
for name in DATA_CENTRE_GATEWAYS:
    start_on_host(name)
time.sleep(3)
assert "restored" in run_on_host("policy status")[1], (
    "set-up failed: the operator did not detect the rollback"
)
time.sleep(5)
start_on_host("shop-1")
is_served = wait_until(is_shop_served, 15) is not None
report_verdict(
    not is_served, f"the shop acts on version 1 after the proof was written: {is_served}"
)
