"""A permitted call that moves to another connector gets no hard error (ACC-3, RT-8, RT-4).

Trigger: the service has `ports`, so only the server may open the calls. Both ends send 50 datagrams
a second, and the phones use connected sockets. The connector is killed beside another that works.
With FAULT=connector, the only connector restarts instead.
Expected: the calls continue. Lost datagrams draw host-unreachable, which such a socket ignores.
Failure: a phone's datagram reaches the new connector first, which answers "administratively
prohibited". The phone's send() or recv() fails with EHOSTUNREACH.
CONTROL=1 has the same fault, and a service without `ports`.
"""

import collections
import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, get_option, report_verdict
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
from harness.sockets import open_socket, start_thread

FAULT, CALL_COUNT, INTERVAL_S = get_option("FAULT", "kill"), 8, 0.02
SERVER_INTERVAL_S = get_option("SERVER_INTERVAL_S", 0.02)
errors, arrival_times = collections.defaultdict(list), collections.defaultdict(list)


def send_voice(endpoint, name):
    while True:
        try:
            endpoint.send(bytes(172))
        except OSError as error:
            errors[name].append(get_error_name(error))
        time.sleep(INTERVAL_S if "phone" in name else SERVER_INTERVAL_S)


def receive_voice(endpoint, name):
    while True:
        try:
            endpoint.recv(999)
            arrival_times[name].append(time.time())
        except OSError as error:
            errors[name].append(get_error_name(error))


def count_working_endpoints():
    start_time = time.time()
    time.sleep(1)
    return sum(times[-1] > start_time for times in list(arrival_times.values()))


build_topology(
    shop_count=1,
    hub_count=2,
    connector_count=1 if FAULT == "connector" else 2,
    has_etcd=False,
    has_lte=False,
)
if not IS_CONTROL:
    policy = Path(RUN_DIRECTORY, "d/policy.toml")
    service = f"[[service]]\nports = [{ECHO_ENDPOINT[1]}]\n"
    policy.write_text(policy.read_text().replace("[[service]]\n", service))
    assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
launch_cluster()
for index in range(CALL_COUNT):
    addresses = (ECHO_ENDPOINT[0], 16000 + index), (get_lan_address(1), 15000 + index)
    server, phone = open_socket("app", bind=addresses[0]), open_socket("lan-1", bind=addresses[1])
    server.connect(addresses[1])
    phone.connect(addresses[0])
    for endpoint, name in (server, f"server-{index}"), (phone, f"phone-{index}"):
        start_thread(receive_voice, endpoint, name)
        start_thread(send_voice, endpoint, name)
        time.sleep(0.3)
assert count_working_endpoints() == 2 * CALL_COUNT, "set-up failed: no calls before the fault"
errors.clear()
if FAULT == "connector":
    kill_gateway("connector-1")
    launch_gateway("connector-1")
else:
    number = find_preferred_connector(1)
    route_to_connectors([3 - number])
    signal_gateway(f"connector-{number}", signal.SIGKILL)
time.sleep(10)
working_count = count_working_endpoints()
counts = {name: dict(collections.Counter(it)) for name, it in errors.items() if "phone" in name}
report_verdict(
    not counts and working_count == 2 * CALL_COUNT,
    f"{working_count} of {2 * CALL_COUNT} ends receive afterwards; the phones' errors: {counts}",
)
