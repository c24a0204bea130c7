"""A call stays real-time across a restart of its connector.

Trigger: the policy ends with a rule that makes everything else bulk. Ten phones open calls with
DSCP 46, and the server answers them unmarked, which the policy treats as replies. The connector
is restarted. Five seconds later the shop's process is paused for 0.6 s.
Expected: the datagrams of the pause are dropped.
Failure: in 2 to 7 of the calls they arrive up to 600 ms old. If the server's datagram is the
first after the restart, it opens a routed bulk flow, and the phone's marked datagrams count as
its replies for the rest of the call.
CONTROL=1 leaves the restart out.
"""

import signal
import socket
import struct
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell, start_process
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, record_ages, start_socket_thread

CALL_COUNT, VOICE_DSCP, SO_TIMESTAMPNS = 10, 46, 35
# Far above 150 ms, so that a pause of the test's own sender cannot fail the test.
MAX_AGE = 0.4


def send_datagrams(sender, destination):
    while True:
        sender.sendto(struct.pack("d", time.time()) + bytes(164), destination)
        time.sleep(0.02)


def start_call(port):
    """Returns the list to which the age of each of the phone's datagrams is appended."""
    phone, server, ages = (
        open_socket("lan", bind=(LAN_ADDRESS, port)),
        open_socket("app", bind=(SERVER_ADDRESS, port)),
        [],
    )
    phone.setsockopt(socket.IPPROTO_IP, socket.IP_TOS, VOICE_DSCP << 2)
    server.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    start_socket_thread(record_ages, server, ages)
    start_socket_thread(send_datagrams, phone, (SERVER_ADDRESS, port))
    assert wait_until(lambda: ages, 5) is not None, "set-up failed: the call does not arrive"
    time.sleep(port % 20 / 1000)
    start_socket_thread(send_datagrams, server, (LAN_ADDRESS, port))
    return ages


build_single_shop()
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as file:
    file.write('\n[[rule]]\nname = "everything else"\nclass = "bulk"\n')
run_shell("hub", f"cd d; '{BINARY}' policy push policy.toml")
gateways = start_single_shop()
wait_until_connected()
calls = [start_call(30000 + 2 * index) for index in range(CALL_COUNT)]
time.sleep(1)
if not IS_CONTROL:
    gateways["connector-1"].kill()
    gateways["connector-1"].wait()
    start_process("dc", BINARY, "connector", "--config", "d/connector-1/config.toml")
time.sleep(5)
for ages in calls:
    ages.clear()
gateways["shop-1"].send_signal(signal.SIGSTOP)
time.sleep(0.6)
gateways["shop-1"].send_signal(signal.SIGCONT)
time.sleep(2)
assert all(calls), "set-up failed: a call did not resume"
late_count = sum(max(ages) > MAX_AGE for ages in calls)
report_verdict(
    late_count == 0,
    f"{late_count} of {CALL_COUNT} calls had datagrams older than {MAX_AGE * 1000:.0f} ms, "
    f"the oldest {max(map(max, calls)) * 1000:.0f} ms",
)
