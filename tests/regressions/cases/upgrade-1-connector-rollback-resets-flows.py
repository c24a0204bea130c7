"""An upgrade that is rolled back because the new process reaches no hub keeps the flows.

Trigger: a connector is reloaded with a `bind_address` of its host from which no hub is
reachable.
Expected: `upgrade` fails, the previous configuration returns, and every open connection
continues.
Failure: the rollback happens, but the shop has reset all connections (`peer_lost`) about 7 s
into the upgrade.
CONTROL=1 keeps `bind_address`, and causes the same rollback by dropping the connector's
packets.
"""

import atexit
import collections
import socket
from pathlib import Path

from harness.case import (
    IS_CONTROL,
    RUN_DIRECTORY,
    get_error_name,
    kill_children,
    report_verdict,
    wait_until,
)
from harness.cluster import run_operator_command
from harness.nodes import set_node_cut
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_thread

CONNECTION_COUNT = 10


def exchange_message(connection):
    try:
        connection.sendall(bytes(100))
        return "ok" if connection.recv(1000) else "EOF"
    except OSError as error:
        return get_error_name(error)


build_single_shop()
atexit.register(kill_children)
start_single_shop()
wait_until_connected()
connections = [open_socket("lan", socket.SOCK_STREAM, timeout=8) for _ in range(CONNECTION_COUNT)]
for connection in connections:
    connection.connect(PAYMENT_ENDPOINT)
    assert exchange_message(connection) == "ok"

if IS_CONTROL:
    # The packets of the new process are dropped until the rollback has begun.
    def restore_link():
        wait_until(lambda: "run again" in Path(f"{RUN_DIRECTORY}/dc.log").read_text(), 20)
        set_node_cut("dc", False)

    set_node_cut("dc")
    start_thread(restore_link)
else:
    # The address of the interface toward the applications; the hubs have no route to it.
    edit_config("connector-1", "[gateway]\n", 'bind_address = "10.0.5.1"\n[gateway]\n')
exit_status, output = run_operator_command("upgrade --config connector-1/config.toml", "dc")
print(exit_status, output)
assert exit_status != 0, "set-up failed: the upgrade succeeded"
assert wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 10) is not None, (
    "no traffic after the rollback"
)
results = collections.Counter(exchange_message(connection) for connection in connections)
report_verdict(
    results["ok"] == CONNECTION_COUNT, f"connections after the rollback: {dict(results)}"
)
