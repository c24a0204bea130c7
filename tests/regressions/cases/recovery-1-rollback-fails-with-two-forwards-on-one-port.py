"""If the new process reaches no hub, the previous program and configuration return with the flows.

Trigger: a shop has a [[forward]] for one port on each of its two LAN addresses. The operator
replaces both with one on 0.0.0.0, and also enters an uplink address that reaches no hub.
Expected: `upgrade` fails, and the shop carries traffic again, on the open connection too.
Failure: the rollback cannot bind the second forward, and exits. The shop stays offline.
CONTROL=1 has only the first forward.
"""

import atexit
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, kill_children, report_verdict, wait_until
from harness.cluster import run_operator_command
from harness.nodes import run_shell
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    SERVER_ADDRESS,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import get_longest_stall, is_echoed, open_stream

PORT, ADDRESSES = 9583, ["10.128.0.1", "10.128.0.2"][: 1 if IS_CONTROL else 2]


def format_forwards(addresses):
    return "".join(
        f'\n[[forward]]\ntransport = "tcp"\nlisten = "{address}:{PORT}"\n'
        f'destination = "{SERVER_ADDRESS}:8583"\n'
        for address in addresses
    )


build_single_shop()
atexit.register(kill_children)
run_shell("shop", "ip addr add 10.128.0.2/24 dev lan0")
with Path(RUN_DIRECTORY, "d/shop-1/config.toml").open("a") as file:
    file.write(format_forwards(ADDRESSES))
start_single_shop()
wait_until_connected()
assert all(is_echoed("lan", (it, PORT)) for it in ADDRESSES), "set-up failed: no forward"
read_times = open_stream("lan", "app", (SERVER_ADDRESS, 25000))

edit_config("shop-1", format_forwards(ADDRESSES), format_forwards(["0.0.0.0"]))
edit_config("shop-1", 'interface = "wan0"', 'interface = "wan0"\nbind_address = "10.128.0.1"')
exit_status, output = run_operator_command("upgrade --config shop-1/config.toml", "shop")
assert exit_status != 0, "set-up failed: the new configuration reaches a hub"
has_traffic = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 10) is not None
time.sleep(3)
has_stream = get_longest_stall(read_times, time.time() - 2) < 1.5
report_verdict(
    has_traffic and has_stream,
    f"new connections work: {has_traffic}; the open one works: {has_stream}; `upgrade`: {output}",
)
