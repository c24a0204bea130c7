"""A connector without a route is skipped, and a pool without one gives the right error (TCP-7).

Trigger: the preferred connector's route to the servers becomes `unreachable`, then the other's too.
Then both have their routes again, but no carrier.
CONTROL=1 begins with the other connector instead.
Expected: connections work while one connector has a route, and otherwise get EHOSTUNREACH.
Failure: they fail although one connector has a route, or get ECONNREFUSED, as for a closed port.
"""

import socket

from harness.case import IS_CONTROL, get_error_name, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    find_preferred_connector,
    launch_cluster,
    route_to_connectors,
)
from harness.nodes import run_shell
from harness.sockets import is_echoed, open_socket


def get_connect_error():
    with open_socket("lan-1", socket.SOCK_STREAM, timeout=30) as client:
        try:
            client.connect(ECHO_ENDPOINT)
        except OSError as error:
            return get_error_name(error)
    return None


build_topology(shop_count=1, hub_count=2, has_etcd=False, has_lte=False, has_delay=False)
launch_cluster()
preferred = find_preferred_connector(1)
failed = 3 - preferred if IS_CONTROL else preferred
route_to_connectors([3 - failed])
route = f"unreachable {ECHO_ENDPOINT[0]}"
run_shell(f"connector-{failed}", f"ip route add {route}")
wait_s = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT, timeout=5), 30)
run_shell(f"connector-{3 - failed}", f"ip route add {route}")
errors = [get_connect_error() for _ in range(2)]
for number in 1, 2:
    run_shell("rt", f"ip link set dc{number} down")
    run_shell(f"connector-{number}", f"ip route del {route}")
errors += [get_connect_error() for _ in range(2)]
report_verdict(
    wait_s is not None and set(errors) == {"EHOSTUNREACH"},
    f"seconds until a connection worked: {wait_s}; errors without any connector: {errors}",
)
