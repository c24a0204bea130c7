"""A push ends the flows that it denies, and replies have the permission of their flow.

Trigger: a LAN device has opened two UDP flows to a server, one routed and one real-time, and
both ends keep sending. The operator pushes an access rule that denies flows from the LAN to the
service, and every gateway acknowledges it.
Expected: no further datagram of the device reaches the server.
Failure: the server's next reply counts as a new flow from the service, and the device's
datagrams pass as its replies.
With CONTROL=1, the server sends nothing after the acknowledgement.
"""

import contextlib
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

SERVER_PORTS = {"routed": 5000, "real-time": 15000}
DENY_RULE = """
[[segment]]
name = "tills"

[[access]]
action = "deny"
from = ["tills"]
to = ["datacentre"]
"""


def count_datagrams(receiver):
    count = 0
    receiver.setblocking(False)
    with contextlib.suppress(BlockingIOError):
        while receiver.recv(2048):
            count += 1
    return count


def exchange_datagrams(flows, round_count, is_server_sending):
    """Returns the number of datagrams that reach the server in each flow."""
    for _ in range(round_count):
        for client, server in flows.values():
            client.sendto(b"request", server.getsockname())
        time.sleep(0.03)
        for client, server in flows.values() if is_server_sending else ():
            server.sendto(b"reply", client.getsockname())
        time.sleep(0.03)
    time.sleep(0.3)
    return {name: count_datagrams(server) for name, (_, server) in flows.items()}


build_single_shop()
start_single_shop()
wait_until_connected()
flows = {
    name: (
        open_socket("lan", bind=(LAN_ADDRESS, port + 30000)),
        open_socket("app", bind=(SERVER_ADDRESS, port)),
    )
    for name, port in SERVER_PORTS.items()
}
assert all(exchange_datagrams(flows, 20, True).values()), (
    "set-up failed: no datagram passes before the push"
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(DENY_RULE)
run_on_hub("policy push policy.toml")
run_on_hub("policy status --wait 10s")
counts = exchange_datagrams(flows, 100, not IS_CONTROL)
report_verdict(
    not any(counts.values()), f"of 100 denied datagrams per flow, the server received {counts}"
)
