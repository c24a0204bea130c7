"""FAIL-1, docs/store.md ("A full store": reads continue): a hub starts while the store is full.

Needs etcd 3.4.16 in PATH, which docs/store.md lists as tested. With 3.4.23 the script passes.
Trigger: etcd's database is larger than its quota. Both hubs then restart.
Expected: etcd refuses writes. The hubs read the policy and the inventory, and serve the shop.
Failure: gateways read the inventory's revision in a transaction, which this etcd refuses.
CONTROL=1 sets the quota above the database's size.
"""

import os
import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, enter_namespace, start_process
from harness.single_host import is_shop_served, run_setup, start_on_host
from harness.sockets import start_echo_server


def run_nestgate(arguments, directory="d"):
    """Runs a command in `directory`, and returns its exit status and output."""
    with enter_namespace("host"):
        result = subprocess.run(
            [BINARY, *arguments.split()],
            cwd=f"{RUN_DIRECTORY}/{directory}",
            timeout=90,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
    output = result.stdout.strip()
    print(f"$ nestgate {arguments}: status {result.returncode}: {output[:400]!r}")
    return result.returncode, output


def start_member(quota_mib, *options):
    member = start_process(
        "host",
        "env",
        f"ETCD_QUOTA_BACKEND_BYTES={quota_mib << 20}",
        BINARY,
        "store",
        "run",
        "d/etcd/member-1",
        *options,
    )
    assert wait_until(lambda: run_nestgate("shops list")[0] == 0, 30) is not None, "set-up failed"
    return member


def write_filler(index):
    """Writes 1 MiB under a key that nestgate does not use."""
    with Path(f"{RUN_DIRECTORY}/d/etcd/client/etcd.login").open() as file:
        environment = dict(os.environ, ETCDCTL_USER=file.read().strip())
    command = (
        "etcdctl --endpoints 127.0.0.1:2379 --cacert etcd-ca.pem --cert etcd.pem "
        f"--key etcd.key put /filler/{index}"
    )
    with enter_namespace("host"):
        subprocess.run(
            command.split(),
            cwd=f"{RUN_DIRECTORY}/d/etcd/client",
            env=environment,
            input=b"x" * (1 << 20),
            stdout=subprocess.DEVNULL,
            check=True,
        )


add_node("host")
run_setup("init d --etcd 127.0.0.1:2379", ".")
member = start_member(64, "--new-cluster")
run_setup("policy push policy.toml")
run_setup("shops import shops.csv")
gateways = {name: start_on_host(name) for name in ("hub-1", "hub-2", "connector-1", "shop-1")}
start_echo_server("host", ("127.0.0.1", 8080))
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"

# Writes alone overshoot the quota in most runs. A lower quota does so in every run.
for index in range(10):
    write_filler(index)
member.kill()
member.wait()
start_member(64 if IS_CONTROL else 8)

for name in "hub-1", "hub-2":
    gateways[name].kill()
    gateways[name].wait()
    start_on_host(name)
delay = wait_until(is_shop_served, 15)
report_verdict(delay is not None, f"the restarted hubs serve the shop after {delay} s")
