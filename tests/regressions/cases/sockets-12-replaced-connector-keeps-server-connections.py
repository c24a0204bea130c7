"""A push that ends a flow resets both of its ends (ACC-3, TCP-3).

Trigger: a till has an idle connection. The operator pushes a new key for its connector, which keeps
running with the old one.
Expected: the till and the server both get a reset.
Failure: only the till does. The connector still finds its name in the policy, and keeps the
server's connection open.
CONTROL=1 gives the entry a new name too.
"""

import base64
import os
import re
import socket
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, report_verdict
from harness.cluster import (
    build_topology,
    find_preferred_connector,
    launch_cluster,
    route_to_connectors,
    run_operator_command,
)
from harness.single_shop import PAYMENT_ENDPOINT
from harness.sockets import open_socket


def wait_for_end(connection):
    connection.settimeout(45)
    try:
        return "data" if connection.recv(1) else "EOF"
    except OSError as error:
        return get_error_name(error)


build_topology(
    shop_count=1, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
launch_cluster()
replaced = find_preferred_connector(1)
route_to_connectors([3 - replaced])
listener = open_socket("app", socket.SOCK_STREAM, PAYMENT_ENDPOINT, timeout=5)
listener.listen()
till = open_socket("lan-1", socket.SOCK_STREAM, timeout=5)
till.connect(PAYMENT_ENDPOINT)
server = listener.accept()[0]

path, key = Path(RUN_DIRECTORY, "d/policy.toml"), base64.b64encode(os.urandom(64)).decode()
text = re.sub(rf'(?<=name = "connector-{replaced}"\nkey = ")[^"]*', key, path.read_text())
path.write_text(text.replace(f'"connector-{replaced}"', '"connector-3"') if IS_CONTROL else text)
assert run_operator_command("policy push policy.toml")[0] == 0
ends = wait_for_end(till), wait_for_end(server)
report_verdict(set(ends) == {"ECONNRESET"}, f"the till got {ends[0]}, and the server {ends[1]}")
