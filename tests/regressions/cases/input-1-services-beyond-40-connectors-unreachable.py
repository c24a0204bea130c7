"""A policy may have 64 services, and a shop reaches each service that it may use.

Trigger: a policy with 44 services, each with a connector of its own. All connectors run.
Expected: the shop reaches every service.
Failure: the push succeeds, and connections to the services after the 40th time out for as long
as the policy is in force.
CONTROL=1 uses 36 services.
"""

import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import enter_namespace, run_shell, start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
)
from harness.sockets import is_echoed, start_echo_server

SERVICE_COUNT = 36 if IS_CONTROL else 44


def run_command(*arguments):
    with enter_namespace("hub"):
        return subprocess.run(
            [BINARY, *arguments], cwd=f"{RUN_DIRECTORY}/d", capture_output=True, text=True
        )


def remove_interception(name):
    """One namespace can hold only one intercepting gateway."""
    path = f"{RUN_DIRECTORY}/d/{name}/config.toml"
    text = Path(path).read_text()
    with Path(path).open("w") as file:
        file.write("workers = 1\n" + text[: text.index("[intercept]")])


def list_unreachable(addresses):
    return [address for address in addresses if not is_echoed("lan", (address, 8583), timeout=2)]


build_single_shop()
names = [f"connector-{number}" for number in range(2, SERVICE_COUNT + 1)]
addresses = [f"10.1.{number}.7" for number in range(2, SERVICE_COUNT + 1)]
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    for name, address in zip(names, addresses, strict=False):
        policy.write("\n" + run_command("provision", "connector", name).stdout)
        policy.write(
            f'\n[[service]]\nname = "via {name}"\nconnectors = ["{name}"]\nprefixes ='
            f' ["{address}"]\n'
        )
for name in ["connector-1", *names]:
    remove_interception(name)
run_shell("app", "ip route add local 10.1.0.0/16 dev lo")
run_shell("dc", f"ip route add 10.1.0.0/16 via {SERVER_ADDRESS}")
push = run_command("policy", "push", "policy.toml")
if push.returncode != 0:
    report_verdict(False, f"the push was rejected: {push.stderr.strip()}")
start_single_shop()
for name in names:
    start_process("dc", BINARY, "connector", "--config", f"d/{name}/config.toml")
start_echo_server("app", ("0.0.0.0", 8583))
assert wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 30) is not None, (
    "set-up failed: no tunnel"
)
assert run_command("policy", "status", "--wait", "30s").returncode == 0, (
    "set-up failed: a gateway lags"
)
time.sleep(3)
unreachable = list_unreachable(list_unreachable(addresses))
report_verdict(
    not unreachable, f"{len(unreachable)} of {SERVICE_COUNT} services are unreachable {unreachable}"
)
