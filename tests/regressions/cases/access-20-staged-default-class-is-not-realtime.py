"""Real-time datagrams older than 150 ms are dropped, and `explain` is true while a version is
staged.

Trigger: a candidate with `default_class = "video"` is staged on a shop. A server sends UDP that
matches no rule to a device of that shop, and the shop's gateway is paused for 0.6 s.
Expected: as `explain` says, the flow is real-time, so no datagram arrives later than 150 ms.
Failure: the connector routes the datagrams as plain IP packets, and they arrive up to 0.6 s
old.
With CONTROL=1, the same text is pushed without staging.
"""

import contextlib
import signal
import socket
import struct
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.single_shop import (
    LAN_ADDRESS,
    SERVER_ADDRESS,
    build_single_shop,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

DEVICE = (LAN_ADDRESS, 25000)
SO_TIMESTAMPNS = 35
# The age limit, plus an allowance for the two LANs.
MAX_AGE_SECONDS = 0.2


def send_datagrams(server, count):
    for _ in range(count):
        server.sendto(struct.pack("d", time.time()), DEVICE)
        time.sleep(0.02)


def read_ages(device):
    ages = []
    with contextlib.suppress(TimeoutError):
        while True:
            payload, ancillary, _, _ = device.recvmsg(64, 64)
            seconds, nanoseconds = struct.unpack("qq", ancillary[0][2])
            ages.append(seconds + nanoseconds / 1e9 - struct.unpack("d", payload)[0])
    return ages


build_single_shop()
shop = start_single_shop()["shop-1"]
wait_until_connected()
text = Path(f"{RUN_DIRECTORY}/d/policy.toml").read_text()
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("w") as policy:
    policy.write(text.replace('default_class = "bulk"', 'default_class = "video"'))
run_on_hub("policy push policy.toml" + ("" if IS_CONTROL else " --hold --shop shop-1"))
run_on_hub("policy status --wait 10s")
print(
    run_on_hub(
        f"explain --protocol udp --from {SERVER_ADDRESS}:40000 --to {LAN_ADDRESS}:{DEVICE[1]}"
    )
)

server, device = (
    open_socket("app", bind=(SERVER_ADDRESS, 40000)),
    open_socket("lan", bind=DEVICE, timeout=1),
)
device.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
send_datagrams(server, 25)
shop.send_signal(signal.SIGSTOP)
send_datagrams(server, 30)
shop.send_signal(signal.SIGCONT)
send_datagrams(server, 25)
ages = read_ages(device)
assert ages, "set-up failed: no datagram arrived"
late_count = sum(age > MAX_AGE_SECONDS for age in ages)
report_verdict(
    late_count == 0,
    f"{late_count} of {len(ages)} datagrams were late; the oldest was {max(ages) * 1000:.0f}"
    " ms old",
)
