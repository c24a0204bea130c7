"""`upgrade` succeeds only if the new process carries traffic.

Trigger: a connector is reloaded with a `name` that the policy does not list for its key (a
typo, or another connector's file).
Expected: `upgrade` fails and the previous configuration continues with its flows, or the new
process carries traffic.
Failure: `upgrade` exits 0. The new process resets every open connection and refuses all new
ones, and its status has no problem.
CONTROL=1 reloads with the name unchanged.
"""

import atexit
import json
import socket

from harness.case import IS_CONTROL, get_error_name, kill_children, report_verdict, wait_until
from harness.cluster import run_operator_command
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket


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
connection = open_socket("lan", socket.SOCK_STREAM, timeout=8)
connection.connect(PAYMENT_ENDPOINT)
assert exchange_message(connection) == "ok"
if not IS_CONTROL:
    edit_config("connector-1", 'name = "connector-1"', 'name = "connector-01"')
exit_status, output = run_operator_command("upgrade --config connector-1/config.toml", "dc")
print(exit_status, output)
has_traffic = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 12) is not None
result = exchange_message(connection)
problems = json.loads(
    run_operator_command("status --json --config connector-1/config.toml", "dc")[1]
)[0]["problems"]
report_verdict(
    has_traffic and result == "ok",
    f"`upgrade` exited {exit_status}; open connection: {result}; new connections work:"
    f" {has_traffic}; problems: {problems}",
)
