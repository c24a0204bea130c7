"""A UDP flow keeps its opener through the restart of one gateway (POL-6, docs/policy.md).

Trigger: the service has `ports`. A server sends one request each to a camera (real-time) and to a
sensor (routed), which then stream their replies. The connector drains beside another that works.
With FAULT=shop or FAULT=connector, that gateway restarts instead.
Expected: the replies arrive again, because the other gateway of each flow knows its opener.
Failure: they count as new flows from the shop, and are denied until the server sends again.
CONTROL=1 has the same fault, and a service without `ports`.
"""

import contextlib
import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    find_preferred_connector,
    get_lan_address,
    kill_gateway,
    launch_cluster,
    launch_gateway,
    route_to_connectors,
    run_operator_command,
    signal_gateway,
)
from harness.sockets import is_echoed, open_socket, start_thread

FAULT = get_option("FAULT", "drain")
PORTS = {"real-time": 15001, "routed": 7001}
INTERVAL_S, MEASUREMENT_S = 0.02, 2


def stream_replies(device):
    server_address = device.recvfrom(99)[1]
    while True:
        with contextlib.suppress(OSError):
            device.sendto(b"reply", server_address)
        time.sleep(INTERVAL_S)


def record_arrivals(server, arrival_times):
    while True:
        server.recv(99)
        arrival_times.append(time.time())


def count_replies():
    start_time = time.time()
    time.sleep(MEASUREMENT_S)
    return {name: sum(it > start_time for it in list(times)) for name, times in arrivals.items()}


build_topology(
    shop_count=1,
    hub_count=2,
    connector_count=2 if FAULT == "drain" else 1,
    has_etcd=False,
    has_lte=False,
)
if not IS_CONTROL:
    policy = Path(RUN_DIRECTORY, "d/policy.toml")
    service = f"[[service]]\nports = [{ECHO_ENDPOINT[1]}]\n"
    policy.write_text(policy.read_text().replace("[[service]]\n", service))
    assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
launch_cluster()
arrivals = {name: [] for name in PORTS}
for name, port in PORTS.items():
    start_thread(stream_replies, open_socket("lan-1", bind=(get_lan_address(1), port)))
    server = open_socket("app", bind=(ECHO_ENDPOINT[0], 40000 + port))
    start_thread(record_arrivals, server, arrivals[name])
    # A pause of the host can expire a real-time request.
    for _ in range(10):
        server.sendto(b"request", (get_lan_address(1), port))
        if wait_until(arrivals[name].copy, 2) is not None:
            break
wait_s = wait_until(lambda: min(count_replies().values()) > 50, 20)
assert wait_s is not None, "set-up failed: no replies before the fault"
if FAULT == "drain":
    number = find_preferred_connector(1)
    route_to_connectors([3 - number])
    signal_gateway(f"connector-{number}", signal.SIGTERM)
else:
    kill_gateway(f"{FAULT}-1")
    launch_gateway(f"{FAULT}-1")
time.sleep(5)
is_connected = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT), 20) is not None
assert is_connected, "set-up failed: no tunnel after the fault"
time.sleep(3)
counts = count_replies()
report_verdict(min(counts.values()) > 50, f"replies in {MEASUREMENT_S} s after the fault: {counts}")
