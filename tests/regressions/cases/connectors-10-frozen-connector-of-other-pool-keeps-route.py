"""No published route outranks that of a frozen connector which is alone in its pool.

Trigger: two services with different pools: payments on connector-1 and connector-2, stock on
connector-3. Stock is the first service, so the route leads to connector-3, which freezes
(SIGSTOP). CONTROL=1 freezes the payment pool's first connector in a single pool instead.
Expected: within about 1.5 s a running connector publishes a lower metric than the frozen one,
so that the router sends it the shop's packets.
Failure: the frozen connector's metric 10 ties with the payment connector's 10 for good. A
router that has chosen the frozen one keeps it, and the payments of the healthy pool get no
answers.
"""

import atexit
import re
import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import (
    PROCESS_IDS,
    build_topology,
    kill_gateway,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
    signal_gateway,
)
from harness.nodes import run_shell
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import is_echoed, start_echo_server

CONNECTORS = (1, 2, 3)
STOCK_SERVICE = (
    '\n[[service]]\nname = "stock"\nconnectors = ["connector-3"]\nprefixes = ["10.9.0.0/16"]\n'
)


def get_published_metric(connector):
    match = re.search(
        r"metric (\d+)", run_shell(f"connector-{connector}", "ip route show table 28265")
    )
    return int(match[1]) if match else 1 << 32


def update_route(current):
    """Selects the lowest metric, and keeps the next hop in a tie, as BGP does (RFC 5004)."""
    best = min(
        CONNECTORS, key=lambda connector: (get_published_metric(connector), connector != current)
    )
    route_to_connectors([best])
    return best


build_topology(
    shop_count=1, hub_count=2, connector_count=3, has_etcd=False, has_lte=False, has_delay=False
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
if not IS_CONTROL:
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("r+") as file:
        text = file.read().replace(', "connector-3"]', "]")
        file.seek(0)
        file.write(text.replace("[[service]]", STOCK_SERVICE + "[[service]]", 1))
    assert run_operator_command("policy push policy.toml")[0] == 0
launch_cluster()
start_echo_server("app", PAYMENT_ENDPOINT)
time.sleep(2)
frozen = update_route(3)
assert IS_CONTROL or frozen == 3, "set-up failed: the route leads to the payment pool"
assert is_echoed("lan-1", PAYMENT_ENDPOINT), "set-up failed: no payment before the fault"
signal_gateway(f"connector-{frozen}", signal.SIGSTOP)
time.sleep(5)
update_route(frozen)
metrics = {f"connector-{connector}": get_published_metric(connector) for connector in CONNECTORS}
has_payments = is_echoed("lan-1", PAYMENT_ENDPOINT, timeout=5)
report_verdict(
    has_payments,
    f"connector-{frozen} frozen for 5 s; metrics {metrics}; a payment"
    f" {'works' if has_payments else 'times out'}",
)
