"""Memory and descriptors do not grow with time, and a device is refused only for flows that it has.

Trigger: an access rule allows TCP between two shops. A server in shop-2 answers and closes. Its
client in shop-1 reads the end of stream, writes a last message (as TLS does with close_notify),
and closes. This repeats on CONNECTION_COUNT connections, and there is no fault.
Expected: all flows end within seconds, and the device can still open connections.
Failure: each flow stays in shop-1 and in the connector for 15 minutes. At the device's limit,
its new connections are refused, also those to the data centre.
CONTROL=1 omits the last message.
"""

import socket
from collections import Counter
from pathlib import Path

from harness.case import (
    IS_CONTROL,
    RUN_DIRECTORY,
    get_error_name,
    get_option,
    report_verdict,
    wait_until,
)
from harness.cluster import (
    ECHO_ENDPOINT,
    PROCESS_IDS,
    build_topology,
    get_lan_address,
    launch_cluster,
    run_operator_command,
)
from harness.sockets import is_echoed, open_socket, start_socket_thread, start_thread

ADDRESS, THREAD_COUNT = (get_lan_address(2), 9100), 50
CONNECTION_COUNT = get_option("CONNECTION_COUNT", 9000)
ACCESS_RULE = f"""
[[segment]]
name = "devices"

[[access]]
name = "between shops"
action = "allow"
from = ["devices"]
to = ["devices"]
ports = [{ADDRESS[1]}]
"""


def count_descriptors(name):
    return len(list(Path(f"/proc/{PROCESS_IDS[name]}/fd").iterdir()))


def serve_clients(listener):
    while True:
        with listener.accept()[0] as connection:
            connection.sendall(b"response")


def run_client(results):
    for _ in range(CONNECTION_COUNT // THREAD_COUNT):
        try:
            with open_socket("lan-1", socket.SOCK_STREAM, timeout=5) as client:
                client.connect(ADDRESS)
                while client.recv(100):
                    pass
                if not IS_CONTROL:
                    client.sendall(b"close_notify")
            results.append("completed")
        except OSError as error:
            results.append(get_error_name(error))


build_topology(shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULE)
exit_code, output = run_operator_command("policy push policy.toml")
assert exit_code == 0, output
launch_cluster()
listener = open_socket("lan-2", socket.SOCK_STREAM, ADDRESS)
listener.listen(1000)
start_socket_thread(serve_clients, listener)
baselines = {name: count_descriptors(name) for name in ("shop-1", "connector-1")}

results = []
for thread in [start_thread(run_client, results) for _ in range(THREAD_COUNT)]:
    thread.join()


def count_leaked_descriptors():
    return {name: count_descriptors(name) - count for name, count in baselines.items()}


wait_until(lambda: max(count_leaked_descriptors().values()) < 20, 15)
leaked = count_leaked_descriptors()
can_connect = is_echoed("lan-1", ECHO_ENDPOINT, timeout=3)
report_verdict(
    max(leaked.values()) < 20 and can_connect and set(results) == {"completed"},
    f"connections: {dict(Counter(results))}; additional descriptors 15 s after the last: {leaked};"
    f" a new connection to the data centre {'works' if can_connect else 'fails'}",
)
