"""An import is validated, and gateways follow later inventories and policies.

Trigger: one imported row has a wrong prefix, which contains the address of the store. The shop
is only pending. The operator imports the corrected row 5 s later, and pushes a policy.
Expected: the import is rejected, or the connector follows the correction and acknowledges the
push.
Failure: the connector intercepts its own connections to the store, so it never receives the
correction, a later policy or a revocation. After a restart it reads the wrong prefix from its
disk, and carries no traffic at all.
CONTROL=1 uses a wrong prefix that does not contain the store.
"""

import atexit
import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import enter_namespace, run_shell, start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

WRONG_PREFIX = "172.21.0.0/24" if IS_CONTROL else "172.20.0.0/24"
STORE_IP = "172.20.0.5"


def run_command(*arguments):
    with enter_namespace("hub"):
        return subprocess.run(
            [BINARY, *arguments], cwd=f"{RUN_DIRECTORY}/d", capture_output=True, text=True
        )


def import_shop(prefix):
    with Path(f"{RUN_DIRECTORY}/d/new.csv").open("w") as file:
        file.write(f"name,prefixes\nshop-2,{prefix}\n")
    return run_command("shops", "import", "new.csv")


def stop_store():
    with contextlib.suppress(ProcessLookupError):
        os.killpg(store.pid, signal.SIGKILL)


build_single_shop(
    f"--hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --etcd {STORE_IP}:2379 --service 10.0.0.0/16"
    " --uplink fiber=wan0"
)
run_shell("hub", f"ip addr add {STORE_IP}/32 dev lo")
run_shell("net", f"ip route add {STORE_IP} via 192.0.2.1")
store = start_process("hub", "setsid", BINARY, "store", "run", "d/etcd/member-1", "--new-cluster")
atexit.register(stop_store)
assert (
    wait_until(lambda: run_command("policy", "push", "policy.toml").returncode == 0, 40) is not None
), "set-up failed: no store"
run_command("shops", "import", "shops.csv").check_returncode()
gateways = start_single_shop()
wait_until_connected()

print("wrong row:", import_shop(WRONG_PREFIX))
time.sleep(5)
import_shop("172.22.0.0/24").check_returncode()
run_command("policy", "push", "policy.toml").check_returncode()
status = run_command("policy", "status", "--wait", "20s")
print(status.stdout)

gateways["connector-1"].kill()
gateways["connector-1"].wait()
start_process("dc", BINARY, "connector", "--config", "d/connector-1/config.toml")
has_recovered = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 20) is not None
print(*Path(f"{RUN_DIRECTORY}/dc.log").read_text().splitlines(True)[-4:], sep="")
report_verdict(
    status.returncode == 0 and has_recovered,
    f"push acknowledged: {status.returncode == 0}; payments work after a restart of the connector:"
    f" {has_recovered}",
)
