"""A shop that is offline while the hubs' `workers` is lowered never connects again.

Trigger: the hubs have 16 workers. While a shop is switched off, the operator pushes `workers =
1` and restarts the hubs with that value. The push is accepted without `--force`, since every
hub keeps its key and address.
Expected: the shop starts, fetches the new policy, and takes payments.
Failure: it dials only the port of a worker that no longer exists, on UDP and on TCP, and stays
offline.
CONTROL=1 restarts the hubs with 16 workers. One random shop key in 16 selects worker 0, and
passes.
"""

import time

from harness.case import BINARY, IS_CONTROL, report_verdict, wait_until
from harness.nodes import run_shell, start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed

HUBS = ["hub-1", "hub-2"]


def set_worker_count(count):
    run_shell(
        "hub",
        f"cd d; sed -i 's/^workers = .*/workers = {count}/' policy.toml hub-?/config.toml; "
        f"'{BINARY}' policy push policy.toml",
    )


def start_gateway(node, name):
    return start_process(node, BINARY, name[:-2], "--config", f"d/{name}/config.toml")


build_single_shop(
    "--hub 192.0.2.1:7000 --hub 192.0.2.2:7000 --service 10.0.0.0/16 --uplink fiber=wan0"
)
run_shell("hub", "ip addr add 192.0.2.2/24 dev eth0")
set_worker_count(16)
processes = start_single_shop()
wait_until_connected()
time.sleep(2)
processes["shop-1"].terminate()
processes["shop-1"].wait()

set_worker_count(16 if IS_CONTROL else 1)
for name in HUBS:
    processes[name].terminate()
    processes[name].wait()
    start_gateway("hub", name)
    time.sleep(2)
start_gateway("shop", "shop-1")
seconds = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 40)
report_verdict(seconds is not None, f"first payment after {seconds} s (watched for 40 s)")
