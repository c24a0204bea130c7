"""Three stopped etcd members, of which only member 2 has the last confirmed changes."""

import json
import re
import signal
from pathlib import Path

from harness.case import BINARY, RUN_DIRECTORY, wait_until
from harness.nodes import add_node, run_shell, start_process
from harness.single_host import run_on_host, run_setup, start_members

ETCD_OPTIONS = "--etcd 127.0.0.1:2379 --etcd 127.0.0.1:2389 --etcd 127.0.0.1:2399"
PORTS = {1: 2379, 2: 2389, 3: 2399}


def build_rolled_back_members():
    """Member 3 lags, and member 1 is rolled back to before version 2 and the revocation of shop-1.

    The operator `second` has no copy of either.
    """
    add_node("host")
    run_setup(f"init d {ETCD_OPTIONS}", ".")
    members = start_members("--new-cluster")
    run_setup("policy push policy.toml")
    run_setup("shops import shops.csv")
    run_shell("host", "mkdir -p second/etcd; cp -a d/*.* second; cp -a d/etcd/client second/etcd")
    search = "grep -rqa /nestgate/state/policy d/etcd/member-3/data/etcd/member/wal"
    run_shell("host", f"until {search}; do sleep 0.1; done")
    stop_member(members[2])
    assert wait_until(lambda: run_on_host("shops list")[0] == 0, 30) is not None, "set-up failed"
    members[0].send_signal(signal.SIGSTOP)
    run_shell("host", "cp -a d/etcd/member-1/data snapshot")
    members[0].send_signal(signal.SIGCONT)
    for command in "shops revoke shop-1", "policy push policy.toml":
        seconds = wait_until(lambda command=command: run_on_host(command)[0] == 0, 30)
        assert seconds is not None, f"set-up failed: {command}"
    for member in members[:2]:
        stop_member(member)
    run_shell("host", "rm -r d/etcd/member-1/data; mv snapshot d/etcd/member-1/data")


def stop_member(process):
    process.kill()
    process.wait()


def start_member(number):
    """`--trust-disk` stands for a snapshot, which leaves no trace."""
    return start_process("host", BINARY, "store", "run", f"d/etcd/member-{number}", "--trust-disk")


def read_version():
    """The store's version, or 0 if it does not answer."""
    status, output = run_on_host("policy status --json", "second")
    return json.loads(output.splitlines()[-1])["version"] if status == 0 else 0


def wait_for_store():
    assert wait_until(read_version, 60) is not None, "set-up failed: no store"


def has_confirmed_changes():
    status, output = run_on_host("shops list", "second")
    return status == 0 and "revoked" in output and read_version() >= 2


def count_votes():
    return Path(RUN_DIRECTORY, "host.log").read_text().count("the member votes")


def read_member(number):
    """The version and the state of shop-1, as a client without copies reads them from a member."""
    run_shell("host", "rm -rf reader; mkdir reader; cp -a d/operator.toml d/etcd/client reader")
    run_shell("host", "mkdir reader/etcd; mv reader/client reader/etcd; cp -a d/metrics.* reader")
    path = Path(RUN_DIRECTORY, "reader/operator.toml")
    endpoints = f'endpoints = ["https://127.0.0.1:{PORTS[number]}"]'
    path.write_text(re.sub(r"endpoints = \[[^]]*]", endpoints, path.read_text()))
    results = [run_on_host(f"{it} --json", "reader") for it in ("policy status", "shops list")]
    if any(status != 0 for status, _ in results):
        return None
    policy, shops = (json.loads(output.splitlines()[-1]) for _, output in results)
    return policy["version"], shops[0]["state"]
