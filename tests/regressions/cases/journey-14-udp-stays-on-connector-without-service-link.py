"""UDP uses a connector that reaches its service, and the data centre prefers that one (LOAD-7).

Trigger: the link between a shop's preferred connector and the servers goes down. The pool's other
connector works, and the data centre routes the shops to it.
CONTROL=1 takes down the other connector's link instead.
Expected: within 15 s, new UDP flows work, and the working connector publishes the best metric.
Failure: the shop sends each flow to the preferred connector, which keeps its metric.
"""

import socket

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    find_preferred_connector,
    get_published_metric,
    launch_cluster,
    route_to_connectors,
)
from harness.nodes import run_shell
from harness.sockets import is_echoed, open_socket, start_socket_thread


def echo_datagrams(server):
    while True:
        server.sendto(*server.recvfrom(2048))


build_topology(shop_count=1, hub_count=2, has_etcd=False, has_lte=False, has_delay=False)
launch_cluster()
start_socket_thread(echo_datagrams, open_socket("app", bind=ECHO_ENDPOINT))
preferred = find_preferred_connector(1)
failed = 3 - preferred if IS_CONTROL else preferred
route_to_connectors([3 - failed])
run_shell("rt", f"ip link set dc{failed} down")
wait_s = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT, socket.SOCK_DGRAM), 15)
metrics = [get_published_metric(number) for number in (failed, 3 - failed)]
report_verdict(
    wait_s is not None and (not metrics[0] or metrics[0] > metrics[1]),
    f"seconds until a UDP flow worked: {wait_s}; metrics without and with a link: {metrics}",
)
