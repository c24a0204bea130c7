"""One device's DNS queries through a [[forward]] stop other shops' calls.

Trigger: three shops have UDP forwards for DNS and for calls. A device in one of them sends one
query from each of PORT_COUNT source ports, as a resolver does. Each keeps a UDP socket with an
ephemeral port open on the connector for 2 minutes. To save time, the connectors' hosts have
PORT_COUNT ephemeral ports instead of Linux's 28,232. CONTROL=1 sends half as many queries.
Expected: bulk leaves a reserve for voice, or the refused flow opens on the other, idle
connector.
Failure: a shop that prefers the same connector can place no call, and gets no DNS answer.
"""

import contextlib
import select
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, find_busiest_connector, launch_cluster
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import open_socket, start_socket_thread

PORT_COUNT = 2000
DNS_PORT, RTP_PORT = 53, 16000
FORWARD = '\n[[forward]]\ntransport = "udp"\nlisten = "{0}:{2}"\ndestination = "{1}:{2}"\n'


def get_gateway_address(shop):
    return f"10.128.{shop - 1}.1"


def echo_datagrams(server):
    while True:
        server.sendto(*server.recvfrom(2000))


def get_connector(shop):
    return f"connector-{find_busiest_connector(f'shop-{shop}')}"


def count_call_answers(shop):
    """Sends 50 datagrams from one port, and returns the number of echoes."""
    answer_count = 0
    with open_socket(f"lan-{shop}", timeout=0.1) as phone:
        for _ in range(50):
            phone.sendto(bytes(172), (get_gateway_address(shop), RTP_PORT))
            with contextlib.suppress(TimeoutError):
                answer_count += bool(phone.recv(2000))
    return answer_count


build_topology(
    shop_count=3, hub_count=2, connector_count=2, has_etcd=False, has_lte=False, has_delay=False
)
for connector in 1, 2:
    port_range = f"40000 {40000 + PORT_COUNT - 1}"
    run_shell(f"connector-{connector}", f"sysctl -qw net.ipv4.ip_local_port_range='{port_range}'")
for port in DNS_PORT, RTP_PORT:
    start_socket_thread(echo_datagrams, open_socket("app", bind=(SERVER_ADDRESS, port)))
    for shop in 1, 2, 3:
        with Path(f"{RUN_DIRECTORY}/d/shop-{shop}/config.toml").open("a") as file:
            file.write(FORWARD.format(get_gateway_address(shop), SERVER_ADDRESS, port))
launch_cluster()
connectors = {shop: get_connector(shop) for shop in (1, 2, 3)}
querying_shop, calling_shop = next(
    pair for pair in [(1, 2), (1, 3), (2, 3)] if connectors[pair[0]] == connectors[pair[1]]
)
assert count_call_answers(calling_shop) >= 45, "set-up failed: no call before the queries"

query_count = PORT_COUNT // 2 if IS_CONTROL else PORT_COUNT + 100
for index in range(query_count):
    with open_socket(f"lan-{querying_shop}", bind=("", 20001 + index)) as resolver:
        resolver.sendto(b"query", (get_gateway_address(querying_shop), DNS_PORT))
        select.select([resolver], [], [], 0.01)
time.sleep(3)
answer_count = count_call_answers(calling_shop)
warnings = [
    line
    for line in Path(f"{RUN_DIRECTORY}/{connectors[calling_shop]}.log").read_text().splitlines()
    if " WARN " in line
]
report_verdict(
    answer_count >= 45,
    f"after {query_count} queries in shop-{querying_shop}, a call in shop-{calling_shop} gets "
    f"{answer_count} of 50 echoes; the connector has logged {len(warnings)} warnings",
)
