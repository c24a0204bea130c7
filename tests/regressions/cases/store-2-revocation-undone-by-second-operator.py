"""A revoked key stays revoked, and an older inventory in the store rolls back no gateway that has
its disk.

Trigger: operator A revokes a shop. The etcd disks are then rolled back to a state from before
the revocation, with no policy push in between. Operator B, who has a separate copy of the
operator's files, imports an unrelated shop.
Expected: the revoked shop stays disconnected. The hubs and the connector run throughout and
know the revocation.
Failure: B's import signs the older inventory under a new sequence number, with no warning.
Every gateway accepts it, and the revoked key connects again.
CONTROL=1 restarts the members without the rollback.
"""

import shutil
import signal
import subprocess
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node
from harness.single_host import is_shop_served, run_on_host, run_setup, start_members, start_on_host
from harness.sockets import start_echo_server

ETCD_OPTIONS = "--etcd 127.0.0.1:2379 --etcd 127.0.0.1:2389 --etcd 127.0.0.1:2399"


def stop_members(members):
    for member in members:
        member.kill()
    for member in members:
        member.wait()


add_node("host")
run_setup(f"init d {ETCD_OPTIONS}", ".")
members = start_members("--new-cluster")
run_setup("policy push policy.toml")
run_setup("shops import shops.csv")
shutil.copytree(
    f"{RUN_DIRECTORY}/d", f"{RUN_DIRECTORY}/operator-b", ignore=shutil.ignore_patterns("member-*")
)
for gateway in "hub-1", "hub-2", "connector-1", "shop-1":
    start_on_host(gateway)
start_echo_server("host", ("127.0.0.1", 8080))
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"

# A file copy and --trust-disk stand for a snapshot of the file system, which no member recognizes.
data_directories = [f"{RUN_DIRECTORY}/d/etcd/member-{number}/data/etcd" for number in (1, 2, 3)]
for member in members:
    member.send_signal(signal.SIGSTOP)
for directory in data_directories:
    subprocess.run(["cp", "-a", "--sparse=always", directory, directory + ".snapshot"], check=True)
for member in members:
    member.send_signal(signal.SIGCONT)

run_setup("shops revoke shop-1")
assert wait_until(lambda: not is_shop_served(), 10) is not None, (
    "set-up failed: the revocation had no effect"
)

stop_members(members)
for directory in [] if IS_CONTROL else data_directories:
    shutil.rmtree(directory)
    Path(directory + ".snapshot").rename(directory)
start_members("--trust-disk")
assert wait_until(is_shop_served, 5) is None, (
    "set-up failed: the rollback alone undid the revocation"
)

with Path(f"{RUN_DIRECTORY}/operator-b/new.csv").open("w") as file:
    file.write("name,prefixes\nshop-2,10.128.1.0/24\n")
import_status, _ = run_on_host("shops import new.csv", "operator-b")
delay = wait_until(is_shop_served, 25)
run_on_host("shops list")
report_verdict(
    delay is None,
    f"import status {import_status}; the revoked shop "
    + ("stays disconnected" if delay is None else f"carries traffic again after {delay} s"),
)
