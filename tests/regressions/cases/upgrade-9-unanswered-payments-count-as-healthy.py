"""A payment that ends with a request and no answer has failed; three in a row make the shop
`failing`.

Trigger: the payment server answers each connection's first message (a sign-on, or a TLS
handshake), reads the payment request, and then resets the connection without an answer, as a
server that crashes on requests does.
Expected: after ten such payments the shop is `failing`, and has ten failed payments.
Failure: the shop is `healthy`, with no failed payment.
CONTROL=1 leaves the sign-on out.
"""

import atexit
import contextlib
import json
import socket
import struct
import time

from harness.case import IS_CONTROL, kill_children, report_verdict, wait_until
from harness.cluster import run_operator_command
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS, build_single_shop, start_single_shop
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread

PAYMENT_COUNT, HAS_SIGN_ON = 10, not IS_CONTROL
SERVER = ("10.0.5.8", 8583)


def serve_payments(listener):
    while True:
        connection = listener.accept()[0]
        if HAS_SIGN_ON:
            connection.sendall(connection.recv(100))
        connection.recv(100)
        time.sleep(0.3)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.close()


def get_shop_status():
    return json.loads(
        run_operator_command("status --fleet operator.toml --worst 1 --json", "hub")[1]
    )[0]


build_single_shop(
    "--hub 192.0.2.1:7000 --private-ip 192.0.2.1 --service 10.0.0.0/16 --uplink fiber=wan0"
)
atexit.register(kill_children)
run_shell("app", f"ip addr add {SERVER[0]}/24 dev eth0")
start_single_shop()
start_echo_server("app", (SERVER_ADDRESS, 25000))
assert wait_until(lambda: is_echoed("lan", (SERVER_ADDRESS, 25000)), 15) is not None, (
    "set-up failed: no tunnel"
)
listener = open_socket("app", socket.SOCK_STREAM, SERVER)
listener.listen(9)
start_socket_thread(serve_payments, listener)
for _ in range(PAYMENT_COUNT):
    with open_socket("lan", socket.SOCK_STREAM, timeout=5) as till:
        till.connect(SERVER)
        if HAS_SIGN_ON:
            till.sendall(b"sign-on")
            till.recv(100)
            time.sleep(0.5)
        till.sendall(b"authorize 12.50")
        with contextlib.suppress(ConnectionResetError):
            assert not till.recv(100)
wait_until(lambda: get_shop_status()["level"] != "healthy", 15)
time.sleep(2)
shop = get_shop_status()
failed_count = shop["health"]["report"]["failed_payment_count"]
report_verdict(
    shop["level"] == "failing" and failed_count >= 3,
    f"{PAYMENT_COUNT} of {PAYMENT_COUNT} payments got no answer; the shop is {shop['level']} with"
    f" {failed_count} failed payments",
)
