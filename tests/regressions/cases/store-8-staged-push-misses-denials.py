"""A staged push is rolled back if the candidate denies traffic from a canary that the current text
allows.

Trigger: the candidate has a wrong prefix for a service that was added after the shop's
enrollment, so the canary's payments to that service are no longer permitted. `explain` calls
the flow denied.
Expected: status 1, and the canary returns to the current text.
Failure: the canary stops intercepting the prefix, so it counts neither a denial nor a failed
payment. Every payment fails during the watch, and the candidate is promoted to all shops with
status 0.
CONTROL=1 denies the same payments by the service's `ports` instead.
"""

import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import enter_namespace, run_shell
from harness.single_shop import build_single_shop, start_single_shop, wait_until_connected
from harness.sockets import is_echoed, start_echo_server, start_socket_thread

CARD_SERVER = ("10.9.0.7", 8583)
SERVICE = (
    '\n[[service]]\nname = "cards"\nconnectors = ["connector-1"]\nprefixes = ["{}"]\nports = [{}]\n'
)


def run_nestgate(arguments):
    with enter_namespace("hub"):
        result = subprocess.run(
            [BINARY, *arguments.split()],
            cwd=f"{RUN_DIRECTORY}/d",
            timeout=90,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
    print(f"nestgate {arguments}: status {result.returncode}: {result.stdout.strip()}")
    return result.returncode


def write_policy(name, prefix, port):
    with (
        Path(f"{RUN_DIRECTORY}/d/policy.toml").open() as source,
        Path(f"{RUN_DIRECTORY}/d/{name}").open("w") as target,
    ):
        target.write(source.read() + SERVICE.format(prefix, port))


def send_payments(results):
    # A payment in the milliseconds between the new version and its kernel rules would still be
    # counted.
    time.sleep(3)
    for _ in range(200):
        results.append(is_echoed("lan", CARD_SERVER, timeout=0.5))
        time.sleep(0.2)


build_single_shop()
run_shell("app", f"ip addr add {CARD_SERVER[0]}/32 dev eth0")
run_shell("dc", "ip route add 10.9.0.0/24 via 10.0.5.7")
write_policy("current.toml", "10.9.0.0/24", 8583)
write_policy("candidate.toml", *(("10.9.0.0/24", 8584) if IS_CONTROL else ("10.8.0.0/24", 8583)))
assert run_nestgate("policy push current.toml") == 0
start_single_shop()
wait_until_connected()
start_echo_server("app", CARD_SERVER)
assert wait_until(lambda: is_echoed("lan", CARD_SERVER), 10) is not None, (
    "set-up failed: no payment"
)
run_nestgate("explain --policy candidate.toml --from 10.128.0.10 --to 10.9.0.7:8583")
time.sleep(3)

results = []
start_socket_thread(send_payments, results)
status = run_nestgate("policy push candidate.toml --shop shop-1 --watch 20s")
report_verdict(
    status == 1,
    f"status {status}; {results.count(False)} of {len(results)} payments failed during the watch",
)
