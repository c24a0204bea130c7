"""A member that the cluster has removed joins again unaided.

Trigger: a running member is removed, as `store run` of another member removes a slow learner.
Expected: the restart rule of its systemd unit starts it again, and it votes.
Failure: etcd exits with status 0, after which `Restart=on-failure` leaves the unit stopped.
CONTROL=1 kills the member instead.
"""

import json
import re
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell, start_process
from harness.single_host import run_setup, start_members

ETCD_OPTIONS = "--etcd 127.0.0.1:2379 --etcd 127.0.0.1:2389 --etcd 127.0.0.1:2399"
ETCDCTL = (
    "cd d/etcd/client; ETCDCTL_USER=$(cat etcd.login) etcdctl --cacert etcd-ca.pem --cert etcd.pem"
    " --key etcd.key --endpoints 127.0.0.1:2389"
)
UNIT_DIRECTORY = Path(__file__).parents[3] / "packaging/systemd"


def count_promotions():
    return Path(RUN_DIRECTORY, "host.log").read_text().count("the member votes")


add_node("host")
run_setup(f"init d {ETCD_OPTIONS}", ".")
member = start_members("--new-cluster")[0]
assert wait_until(lambda: count_promotions() == 3, 40) is not None, "set-up failed"
run_setup("policy push policy.toml")
if IS_CONTROL:
    member.kill()
else:
    members = json.loads(run_shell("host", f"{ETCDCTL} member list -w json"))["members"]
    member_id = next(it["ID"] for it in members if it["name"] == "member-1")
    run_shell("host", f"{ETCDCTL} member remove {member_id:x} || true")
exit_status = member.wait(60)

units = [UNIT_DIRECTORY / it for it in ("nestgate@.service", "nestgate@etcd.service.d/member.conf")]
rule = re.findall(r"^Restart=(.*)", "".join(it.read_text() for it in units), re.MULTILINE)[-1]
if rule == "always" or exit_status != 0:
    start_process("host", BINARY, "store", "run", "d/etcd/member-1")
has_joined = wait_until(lambda: count_promotions() == 4, 60) is not None
report_verdict(has_joined, f"status {exit_status} with Restart={rule}; it votes: {has_joined}")
