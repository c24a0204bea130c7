"""A call between two shops works while its age bound is under 140 ms (RT-6, RT-11).

Trigger: two shops have only LTE, with an RTT of 63 ms each, so a call between them has an age bound
of 126 ms. The caller's shop uploads to the data centre, and the other shop downloads from it.
CONTROL=1 has the same bound and transfers on one hop, to the data centre at an RTT of 126 ms.
Expected: 95% of the call arrives in each direction.
Failure: the connector refuses most datagrams, although they would arrive at an age of about 70 ms.
"""

import socket
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_option, report_verdict
from harness.cluster import (
    SERVER_ADDRESS,
    build_topology_with_uplinks,
    get_lan_address,
    launch_cluster_on_slow_links,
    run_operator_command,
)
from harness.nodes import fork_in_node
from harness.sockets import exchange_voice, open_socket, start_socket_thread

RTT_MS = get_option("RTT_MS", 63)
ALLOW_RULE = """
[[segment]]
name = "phones"

[[access]]
action = "allow"
from = ["phones"]
to = ["phones"]
"""


def write_forever(connection):
    while True:
        connection.sendall(bytes(65536))


def read_forever(connection):
    while connection.recv(1 << 18):
        pass


def start_transfer(shop, is_upload):
    endpoint = (SERVER_ADDRESS, 9000 + shop)
    listener = open_socket("app", socket.SOCK_STREAM, bind=endpoint)
    listener.listen()
    client = open_socket(f"lan-{shop}", socket.SOCK_STREAM)
    client.connect(endpoint)
    server = listener.accept()[0]
    start_socket_thread(write_forever, client if is_upload else server)
    start_socket_thread(read_forever, server if is_upload else client)


build_topology_with_uplinks(
    [[("lte", RTT_MS * (1 + IS_CONTROL), 10, False)]] * 2,
    hub_count=2,
    connector_count=1,
    has_etcd=False,
    connector_workers=1,
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ALLOW_RULE)
assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"
launch_cluster_on_slow_links()
if get_option("HAS_TRANSFERS", 1):
    start_transfer(1, is_upload=True)
    start_transfer(2, is_upload=False)
callee_node, callee_address = (
    ("app", SERVER_ADDRESS) if IS_CONTROL else ("lan-2", get_lan_address(2))
)
caller, callee = (get_lan_address(1), 16001), (callee_address, 16002)
start_time = time.time() + 6
end_time = start_time + 15
get_caller = fork_in_node("lan-1", exchange_voice, caller, callee, start_time, end_time)
get_callee = fork_in_node(callee_node, exchange_voice, callee, caller, start_time + 0.2, end_time)
ends = get_caller(), get_callee()
fractions = [
    len(receiver["received"]) / len(sender["sent"]) for sender, receiver in (ends, ends[::-1])
]
report_verdict(
    min(fractions) >= 0.95,
    f"{fractions[0]:.0%} of the caller's datagrams arrived, and {fractions[1]:.0%} of the callee's",
)
