"""When a connector of a shop-to-shop connection exits, one of the two devices gets no reset.

Trigger: a pool of two connectors, an access rule that connects shops, and a TCP connection
between two shops that prefer different connectors. The client's connector is killed (SIGNAL=9,
the default; 2 and 15 also work). Each device then writes once. CONTROL=1 uses two shops that
prefer the same connector.
Expected: both devices get a reset, within 1.75 s of the exit.
Failure: the server's connection stays open, and its writes are acknowledged by its shop and
vanish. The reset comes only after the dead connector has been started again, at the next
retransmission.
"""

import atexit
import re
import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict, wait_until
from harness.cluster import (
    PROCESS_IDS,
    PROCESSES,
    build_topology,
    get_lan_address,
    kill_gateway,
    launch_cluster,
    run_operator_command,
    signal_gateway,
)
from harness.nodes import run_shell
from harness.single_shop import edit_config
from harness.sockets import open_socket, start_thread

SIGNAL = get_option("SIGNAL", 9)
SHOP_COUNT, OBSERVATION_SECONDS = 10, get_option("OBSERVE", 45)
SHOP_TO_SHOP_RULE = (
    '\n[[segment]]\nname = "lan"\n\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n'
)


def find_first_connector(shop):
    routes = run_shell("connector-1", f"ip route show table 28265 10.128.{shop - 1}.0/24")
    return 1 if re.search(r"metric (\d+)", routes)[1] == "10" else 2


def wait_for_reset(name, connection):
    try:
        connection.recv(1)
    except ConnectionResetError:
        reset_times[name] = time.time()


build_topology(
    shop_count=SHOP_COUNT,
    hub_count=2,
    connector_count=2,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    min_preferred_connectors=2,
)
for connector in "connector-1", "connector-2":
    edit_config(connector, "drain_timeout_s = 30", "drain_timeout_s = 1")
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
    file.write(SHOP_TO_SHOP_RULE)
assert run_operator_command("policy push policy.toml")[0] == 0
time.sleep(4)
first_connectors = {shop: find_first_connector(shop) for shop in range(1, SHOP_COUNT + 1)}
pairs = [
    (source, destination)
    for source in first_connectors
    for destination in first_connectors
    if source != destination
]
source, destination = next(
    pair for pair in pairs if (first_connectors[pair[0]] == first_connectors[pair[1]]) == IS_CONTROL
)
listener = open_socket(
    f"lan-{destination}", socket.SOCK_STREAM, (get_lan_address(destination), 2222)
)
listener.listen()
client = open_socket(f"lan-{source}", socket.SOCK_STREAM)
client.connect((get_lan_address(destination), 2222))
server = listener.accept()[0]
client.send(b"x")
assert server.recv(1) == b"x"
connections, reset_times = {"client": client, "server": server}, {}
for name, connection in connections.items():
    start_thread(wait_for_reset, name, connection)
connector = f"connector-{first_connectors[source]}"
signal_gateway(connector, SIGNAL)
PROCESSES[connector].wait(10)
exited_at = time.time()
time.sleep(3)
for name in connections.keys() - reset_times.keys():
    connections[name].send(b"y")
wait_until(lambda: len(reset_times) == 2, OBSERVATION_SECONDS)
delays = {
    name: round(reset_times[name] - exited_at, 2) if name in reset_times else None
    for name in connections
}
report_verdict(
    all(delay is not None and delay < 3 for delay in delays.values()),
    f"seconds from the exit to the reset (None: not in {OBSERVATION_SECONDS} s): {delays}",
)
