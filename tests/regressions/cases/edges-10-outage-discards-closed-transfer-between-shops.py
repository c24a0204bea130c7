"""Bytes written before close() are delivered across an outage of up to 15 minutes.

Trigger: a device in shop-1 sends LENGTH bytes to a device in shop-2, and closes once its gateway
has them all. The receiver reads at once, and writes a heartbeat of 10 bytes every 0.1 s. While the
last bytes are on their way, shop-2's uplink fails for OUTAGE_S seconds.
Expected: the receiver gets all bytes, and then the end of stream or a reset.
Failure: it gets a reset in the middle. The connector takes the outage of the second hop for a
receiver that writes without reading.
CONTROL=1 sends from the data centre instead, with the same outage.
"""

import fcntl
import socket
import struct
import termios
import time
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
    build_topology_with_uplinks,
    get_lan_address,
    launch_cluster,
    run_operator_command,
)
from harness.nodes import set_node_cut
from harness.sockets import open_socket, start_socket_thread, start_thread

ADDRESS, LENGTH = (get_lan_address(2), 9100), get_option("LENGTH", 6_000_000)
CONNECTION_COUNT, OUTAGE_S = get_option("CONNECTION_COUNT", 1), get_option("OUTAGE_S", 13.0)
HEARTBEAT_LENGTH = get_option("HEARTBEAT_LENGTH", 10)
ACCESS_RULE = (
    '\n[[segment]]\nname = "lan"\n\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n'
)
results = []


def write_heartbeats(connection):
    while True:
        connection.sendall(bytes(HEARTBEAT_LENGTH))
        time.sleep(0.1)


def read_to_end(connection):
    byte_count, end = 0, "end of stream"
    try:
        while data := connection.recv(1 << 16):
            byte_count += len(data)
    except OSError as error:
        end = get_error_name(error)
    results.append((byte_count, end))


def get_unacknowledged_length(connection):
    return struct.unpack("i", fcntl.ioctl(connection, termios.TIOCOUTQ, bytes(4)))[0]


build_topology_with_uplinks(
    [[("fiber", 20, 50, False)], [("lte", 60, 4, False)]],
    hub_count=2,
    connector_count=1,
    has_etcd=False,
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULE)
exit_code, output = run_operator_command("policy push policy.toml")
assert exit_code == 0, output
launch_cluster()
listener = open_socket("lan-2", socket.SOCK_STREAM, ADDRESS, timeout=5)
listener.listen()
senders, receivers = [], []
for _ in range(CONNECTION_COUNT):
    senders.append(open_socket("app" if IS_CONTROL else "lan-1", socket.SOCK_STREAM, timeout=60))
    senders[-1].connect(ADDRESS)
    receivers.append(listener.accept()[0])
    receivers[-1].settimeout(OUTAGE_S + 30)
readers = [start_thread(read_to_end, receiver) for receiver in receivers]
for sender in senders:
    sender.sendall(bytes(LENGTH))
wait_s = wait_until(lambda: not any(map(get_unacknowledged_length, senders)), 60)
assert wait_s is not None, "set-up failed: the gateway does not take the bytes"
for sender, receiver in zip(senders, receivers, strict=True):
    sender.close()
    start_socket_thread(write_heartbeats, receiver)

time.sleep(1.5)
set_node_cut("shop-2", "wan0")
time.sleep(OUTAGE_S)
set_node_cut("shop-2", False)
for reader in readers:
    reader.join()
report_verdict(
    all(byte_count == LENGTH for byte_count, _ in results),
    f"of {LENGTH} bytes each, the receivers got {results}",
)
