"""`enroll` completes, and is repeatable. A policy may have 256 KiB and 64 services.

Trigger: a policy of 75 kB, whose 64 services have 40 IPv6 prefixes each.
Expected: a new shop enrolls, or `policy push` rejects the file and names the limit.
Failure: each attempt fails with "the peer closed the connection", and the device gets no
configuration. The hub logs "enrolled a shop" and no error, and `shops list` shows the shop as
enrolled.
CONTROL=1 uses 20 prefixes per service.
"""

import json
import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import enter_namespace, start_process
from harness.single_shop import build_single_shop

PREFIX_COUNT = 20 if IS_CONTROL else 40


def run_command(node, *arguments):
    with enter_namespace(node):
        return subprocess.run(
            [BINARY, *arguments], cwd=f"{RUN_DIRECTORY}/d", capture_output=True, text=True
        )


build_single_shop()
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    for service in range(63):
        prefixes = [
            f"fd12:3456:789a:{4096 + service * 100 + index * 2:x}::/64"
            for index in range(PREFIX_COUNT)
        ]
        policy.write(
            f'\n[[service]]\nname = "service-{service}"\nconnectors = ["connector-1"]\nprefixes ='
            f" {json.dumps(prefixes)}\n"
        )
push = run_command("hub", "policy", "push", "policy.toml")
if push.returncode != 0:
    report_verdict(not IS_CONTROL, f"the push was rejected: {push.stderr.strip()}")
with Path(f"{RUN_DIRECTORY}/d/new.csv").open("w") as file:
    file.write("name,prefixes\nshop-2,10.128.2.0/24\n")
run_command("hub", "shops", "import", "new.csv").check_returncode()
with Path(f"{RUN_DIRECTORY}/d/token").open("w") as file:
    file.write(run_command("hub", "shops", "token", "shop-2").stdout)
for name in ["hub-1", "hub-2"]:
    start_process("hub", BINARY, "hub", "--config", f"d/{name}/config.toml")
time.sleep(3)
for _ in range(2):
    result = run_command(
        "shop", "enroll", "shop-2", "--token-file", "token", "--uplink", "fiber=wan0"
    )
    if result.returncode == 0:
        break
print(result.stderr[:200], run_command("hub", "shops", "list").stdout, sep="\n")
report_verdict(result.returncode == 0, f"exit status of `enroll`: {result.returncode}")
