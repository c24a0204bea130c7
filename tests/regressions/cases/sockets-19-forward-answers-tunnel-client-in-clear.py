"""No payload crosses an uplink unencrypted (LEAK-1).

Trigger: default settings, and no fault. A shop has a UDP [[forward]] on its LAN address. A host in
the data centre sends to that port through the tunnel, as a monitoring probe or a scan does.
Expected: the service's answer returns through the tunnel, or the request is refused.
Failure: the answer leaves on the uplink in clear. The forward's socket has the mark that exempts
the gateway's own packets from the tunnel and from both barriers.
CONTROL=1 runs an ordinary server on that port of the shop's host instead.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.segmented_shop import SECRET, is_secret_seen
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket, start_socket_thread

FORWARD_ENDPOINT, SERVICE_ENDPOINT, QUERY_COUNT = ("10.128.0.1", 5353), (SERVER_ADDRESS, 53), 5
FORWARD = '\n[[forward]]\ntransport = "udp"\nlisten = "{}:{}"\ndestination = "{}:{}"\n'


def answer_queries(server):
    while True:
        server.sendto(*server.recvfrom(999))


build_single_shop()
if IS_CONTROL:
    start_socket_thread(answer_queries, open_socket("shop", bind=FORWARD_ENDPOINT))
else:
    with Path(RUN_DIRECTORY, "d/shop-1/config.toml").open("a") as file:
        file.write(FORWARD.format(*FORWARD_ENDPOINT, *SERVICE_ENDPOINT))
start_single_shop()
wait_until_connected()
start_socket_thread(answer_queries, open_socket("app", bind=SERVICE_ENDPOINT))
device = open_socket("lan", timeout=5)
device.sendto(SECRET, FORWARD_ENDPOINT)
assert device.recv(999) == SECRET, "set-up failed: the LAN gets no answer"
time.sleep(1)
client = open_socket("app")
leak_count = sum(is_secret_seen(client, FORWARD_ENDPOINT) for _ in range(QUERY_COUNT))
report_verdict(leak_count == 0, f"{leak_count} of {QUERY_COUNT} answers are on the uplink in clear")
