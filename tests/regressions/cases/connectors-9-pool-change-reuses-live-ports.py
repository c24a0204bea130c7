"""After a push adds a connector to a pool, new connections destroy older live ones.

Trigger: a device holds 400 idle connections to a server. A push adds a third connector to the
pool, which changes every connector's range of source ports, and the shop prefers the new one.
The device then makes 3,000 short connections to the same server. No gateway fails. CONTROL=1
opens the held connections after the push.
Expected: every held connection still works, because the push denies nothing.
Failure: the new connector picks source ports that the held connections have on another
connector. The server answers the SYN with an ACK, the new connector's kernel answers that with
a reset, and the server's live connection ends. The device is not told.
"""

import atexit
import collections
import errno
import json
import re
import socket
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
)
from harness.nodes import run_shell
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import open_socket

SHOP_COUNT, HELD_COUNT, SHORT_COUNT = 14, 400, 3000


def list_order(shop):
    def get_metric(connector):
        routes = run_shell(
            f"connector-{connector}", f"ip route show table 28265 10.128.{shop - 1}.0/24"
        )
        return int(re.search(r"metric (\d+)", routes)[1])

    return sorted((1, 2, 3), key=get_metric)


def push_pool(connectors):
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open() as file:
        text = re.sub(
            r"connectors = .*",
            "connectors = " + json.dumps([f"connector-{it}" for it in connectors]),
            file.read(),
        )
    with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("w") as file:
        file.write(text)
    assert run_operator_command("policy push policy.toml")[0] == 0
    time.sleep(3)


def open_connection():
    """Returns the device's and the server's end."""
    client = open_socket(f"lan-{shop}", socket.SOCK_STREAM, timeout=10)
    client.connect(PAYMENT_ENDPOINT)
    return client, listener.accept()[0]


build_topology(
    shop_count=SHOP_COUNT,
    hub_count=2,
    connector_count=3,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
)
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
orders = {shop: list_order(shop) for shop in range(1, SHOP_COUNT + 1)}
# The old range of each of these two connectors overlaps the new range of the other.
shop = next(shop for shop, order in orders.items() if order[2] == 3)
new_connector, *old_pool = orders[shop]
route_to_connectors([new_connector])
listener = open_socket("app", socket.SOCK_STREAM, PAYMENT_ENDPOINT, timeout=10)
listener.listen()
push_pool(sorted(old_pool))
if IS_CONTROL:
    push_pool([1, 2, 3])
held = [open_connection() for _ in range(HELD_COUNT)]
push_pool([1, 2, 3])
for _ in range(SHORT_COUNT):
    for end in open_connection():
        end.close()
errors = collections.Counter(
    server.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) for _, server in held
)
reset_count = HELD_COUNT - errors[0]
report_verdict(
    reset_count == 0,
    f"{reset_count} of {HELD_COUNT} idle connections were reset at the server"
    f" ({errors[errno.ECONNRESET]} with ECONNRESET)",
)
