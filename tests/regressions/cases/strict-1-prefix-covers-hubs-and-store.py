"""A prefix that covers the hubs and the store cuts no gateway off, with strict filters too.

Trigger: the shop's and the connector's hosts have `rp_filter=1`. The shop's row gets a prefix that
contains the hubs and the store, and both gateways are then restarted. CONTROL=1 uses another one.
Expected: payments work, and both gateways acknowledge the next push.
Failure: the gateways intercept their own packets, or the kernel drops the answers.
"""

import atexit
import os
import signal
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell, start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

WRONG_PREFIX = "192.0.3.0/24" if IS_CONTROL else "192.0.2.0/24"


def is_successful(arguments):
    return "succeeded" in run_shell(
        "hub", f"cd d; '{BINARY}' {arguments} >/dev/null 2>&1 && echo succeeded || true"
    )


build_single_shop(
    "--hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --etcd 192.0.2.1:2379 --service 10.0.0.0/16"
    " --uplink fiber=wan0"
)
store = start_process("hub", "setsid", BINARY, "store", "run", "d/etcd/member-1", "--new-cluster")
atexit.register(os.killpg, store.pid, signal.SIGKILL)
assert wait_until(lambda: is_successful("policy push policy.toml"), 40) is not None
assert is_successful("shops import shops.csv")
for node in "shop", "dc":
    run_shell(node, "sysctl -qw net.ipv4.conf.all.rp_filter=1")
gateways = start_single_shop()
wait_until_connected()

Path(f"{RUN_DIRECTORY}/d/new.csv").write_text(
    f"name,prefixes\nshop-1,10.128.0.0/24 {WRONG_PREFIX}\n"
)
assert is_successful("shops import new.csv")
time.sleep(4)
works_after_import = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 10) is not None
for node, role in ("dc", "connector"), ("shop", "shop"):
    gateways[f"{role}-1"].kill()
    gateways[f"{role}-1"].wait()
    run_shell(node, "for path in /proc/sys/net/ipv4/conf/*/rp_filter; do echo 1 >$path; done")
    start_process(node, BINARY, role, "--config", f"d/{role}-1/config.toml")
works_after_restart = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 30) is not None
assert is_successful("policy push policy.toml")
is_acknowledged = is_successful("policy status --wait 20s")
report_verdict(
    works_after_import and works_after_restart and is_acknowledged,
    f"payments work after the import: {works_after_import}; after the restarts:"
    f" {works_after_restart}; push acknowledged: {is_acknowledged}",
)
