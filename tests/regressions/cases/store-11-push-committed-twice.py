"""A push is committed once, and does not undo a push that was confirmed after its commit.

Trigger: the response to operator A's compare-and-swap is lost. Operator B pushes during A's
timeout of 3 s.
Expected: A's text is in one version, and B's later, confirmed version stays current.
Failure: A's retry finds B's value, takes its own write for failed, and commits again above B's
version.
CONTROL=1 loses no response.
"""

import json
import socket
import threading
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node
from harness.single_host import run_on_host, run_setup, start_members
from harness.sockets import open_socket, start_socket_thread

ETCD_OPTIONS = "--etcd 127.0.0.1:2379 --etcd 127.0.0.1:2389 --etcd 127.0.0.1:2399"
PADDING_BYTES = 100_000
is_response_lost = threading.Event()


def relay_connection(client, port):
    """Relays TLS to a member. It drops the responses after the first request that has the padded
    policy.
    """
    server = open_socket("host", socket.SOCK_STREAM)
    server.connect(("127.0.0.1", port))
    is_muted = threading.Event()

    def relay_responses():
        while data := server.recv(65536):
            if not is_muted.is_set():
                client.sendall(data)

    start_socket_thread(relay_responses)
    byte_count = 0
    while data := client.recv(65536):
        byte_count += len(data)
        if byte_count > PADDING_BYTES and not IS_CONTROL and not is_response_lost.is_set():
            is_muted.set()
            is_response_lost.set()
        server.sendall(data)


def serve_relay(listener, port):
    while True:
        start_socket_thread(relay_connection, listener.accept()[0], port)


def write_policy(name, comment):
    with (
        Path(f"{RUN_DIRECTORY}/d/policy.toml").open() as source,
        Path(f"{RUN_DIRECTORY}/d/{name}").open("w") as target,
    ):
        target.write(f"# {comment}\n{source.read()}")


add_node("host")
run_setup(f"init d {ETCD_OPTIONS}", ".")
start_members("--new-cluster")
run_setup("policy push policy.toml")
for port in 2379, 2389, 2399:
    listener = open_socket("host", socket.SOCK_STREAM, ("127.0.0.1", port + 10000))
    listener.listen()
    start_socket_thread(serve_relay, listener, port)
with (
    Path(f"{RUN_DIRECTORY}/d/operator.toml").open() as source,
    Path(f"{RUN_DIRECTORY}/d/relayed.toml").open("w") as target,
):
    target.write(source.read().replace("127.0.0.1:2", "127.0.0.1:12"))
write_policy("a.toml", "A " + "x" * PADDING_BYTES)
write_policy("b.toml", "B")

first_push = threading.Thread(target=run_on_host, args=["policy push a.toml --config relayed.toml"])
first_push.start()
assert wait_until(lambda: run_setup("policy show").startswith("# A"), 10) is not None, (
    "set-up failed: no commit"
)
run_setup("policy push b.toml")
first_push.join()
current_version = json.loads(run_setup("policy history --json"))[0]["version"]
authors = [run_setup(f"policy show {version}")[2] for version in range(2, current_version + 1)]
report_verdict(authors == ["A", "B"], f"texts of versions 2 to {current_version}: {authors}")
