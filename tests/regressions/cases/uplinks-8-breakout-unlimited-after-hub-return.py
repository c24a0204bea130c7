"""After a shop returns to its previous hub, breakout has no rate limit, and guests stop all calls.

Trigger: the shop downloads 20 MB through its hub. That hub pauses for 2 s, so the shop fails
over, and returns to it by itself. Later, guests start four downloads on the link of 20 Mbit/s,
beside a call.
Expected: breakout is limited to less than the link's capacity, and the call is delivered.
Failure: the limit is over 500 Mbit/s and stays there. The link's buffer fills, and no voice
datagram is delivered.
CONTROL=1 leaves the pause out.
"""

import atexit
import json
import signal
import socket
import time
from pathlib import Path

from harness.case import (
    BINARY,
    IS_CONTROL,
    RUN_DIRECTORY,
    kill_children,
    report_verdict,
    wait_until,
)
from harness.cluster import run_operator_command
from harness.nodes import (
    NAMESPACE_PATHS,
    add_node,
    build_delay_line,
    connect_nodes,
    fork_in_node,
    run_shell,
    start_process,
)
from harness.single_shop import LAN_ADDRESS, SERVER_ADDRESS, start_single_shop, wait_until_connected
from harness.sockets import exchange_voice, open_socket, start_socket_thread

LINK_MBIT, BYTE_COUNT, CALL_S = 20, 20_000_000, 6
INTERNET = ("198.20.0.1", 443)


def get_shop_status():
    return json.loads(run_operator_command("status --json --config shop-1/config.toml", "shop")[1])[
        0
    ]


def get_active_hub():
    return next(
        tunnel["peer"] for tunnel in get_shop_status()["workers"][0]["tunnels"] if tunnel["active"]
    )


def open_download(node, address):
    """Returns the server's socket in `node`, and the client's on the LAN."""
    with open_socket(node, socket.SOCK_STREAM, address) as listener:
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_CONGESTION, b"cubic")
        listener.listen()
        client = open_socket("lan", socket.SOCK_STREAM, timeout=20)
        client.connect(address)
        return listener.accept()[0], client


def receive_bytes(client, byte_count):
    while byte_count > 0 and (data := client.recv(65536)):
        byte_count -= len(data)


for node in ["lan", "shop", "net", "hub", "dc", "app", "web"]:
    add_node(node)
atexit.register(kill_children)
connect_nodes("lan", "eth0", LAN_ADDRESS, "shop", "lan0", "10.128.0.1")
connect_nodes("hub", "eth0", "192.0.2.1", "net", "hub0", "192.0.2.254")
connect_nodes("dc", "eth0", "203.0.113.1", "net", "dc0", "203.0.113.254")
connect_nodes("app", "eth0", SERVER_ADDRESS, "dc", "app0", "10.0.5.1")
connect_nodes("web", "eth0", INTERNET[0], "net", "web0", "198.20.0.254")
start_process(
    "net",
    build_delay_line(),
    NAMESPACE_PATHS["shop"],
    "wan0",
    NAMESPACE_PATHS["net"],
    "up0",
    "10",
    str(LINK_MBIT),
    "400",
)
time.sleep(0.5)
run_shell("net", "ip addr add 172.22.0.254/24 dev up0; ip link set up0 up txqueuelen 5000")
run_shell(
    "shop",
    "ip addr add 172.22.0.2/24 dev wan0; ip link set wan0 up; ip route add default via"
    " 172.22.0.254",
)
run_shell(
    "hub",
    f"'{BINARY}' init d --hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 --uplink"
    " fiber=wan0 --lan lan0 2>&1",
)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(
        '\n[[segment]]\nname = "guests"\nhosts = ["2-63"]\n\n[[breakout]]\nfrom ='
        ' ["guests"]\nprefixes = ["198.20.0.0/24"]\n'
    )
assert run_operator_command("policy push policy.toml", "hub")[0] == 0
processes = start_single_shop()
wait_until_connected()

server, client = open_download("app", (SERVER_ADDRESS, 25000))
start_socket_thread(server.sendall, bytes(BYTE_COUNT))
receive_bytes(client, BYTE_COUNT)

if not IS_CONTROL:
    first_hub = get_active_hub()
    processes[first_hub].send_signal(signal.SIGSTOP)
    time.sleep(2)
    processes[first_hub].send_signal(signal.SIGCONT)
    second_hub = get_active_hub()
    if wait_until(lambda: get_active_hub() == first_hub, 65) is None:
        # The first hub was not the preferred one, so a pause of the second causes the return.
        processes[second_hub].send_signal(signal.SIGSTOP)
        time.sleep(2)
        processes[second_hub].send_signal(signal.SIGCONT)
    assert get_active_hub() == first_hub, "set-up failed: the shop did not return to its first hub"
time.sleep(3)

for index in range(4):
    server, client = open_download("web", (INTERNET[0], INTERNET[1] + index))
    start_socket_thread(server.sendall, bytes(2 * BYTE_COUNT))
    start_socket_thread(receive_bytes, client, 2 * BYTE_COUNT)
time.sleep(8)
phone, provider, started_at = (LAN_ADDRESS, 16000), (SERVER_ADDRESS, 15000), time.time() + 0.3
get_phone_record = fork_in_node(
    "lan", exchange_voice, phone, provider, started_at, started_at + CALL_S
)
get_provider_record = fork_in_node(
    "app", exchange_voice, provider, phone, started_at, started_at + CALL_S
)
delivered_count, sent_count = (
    len(get_phone_record()["received"]),
    len(get_provider_record()["sent"]),
)
limit_mbit = get_shop_status()["breakout"][0]["limits_mbit"][1]
report_verdict(
    limit_mbit < 1.5 * LINK_MBIT and delivered_count >= 0.95 * sent_count,
    f"download limit {limit_mbit:.0f} Mbit/s on a link of {LINK_MBIT}; {delivered_count} of"
    f" {sent_count} voice datagrams delivered",
)
