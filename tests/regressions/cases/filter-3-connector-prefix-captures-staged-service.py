"""A canary reaches the service that its candidate adds, whatever the connector's `prefixes` cover.

Trigger: that of edges-4, with a staged push. The connector's `[intercept] prefixes` is 10.0.0.0/8,
and a candidate on shop-1 adds the service 10.1.0.0/16.
Expected: the canary's DNS query to that service is answered (POL-11, POL-8).
Failure: the connector leaves out only the services of the stable text, so routed packets for the
new one return into its TUN device until the promotion.
CONTROL=1 pushes the same text without staging.
"""

import socket
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell
from harness.single_shop import (
    build_single_shop,
    edit_config,
    run_on_hub,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread

NEW_SERVICE = """
[[service]]
name = "south"
connectors = ["connector-1"]
prefixes = ["10.1.0.0/16"]
"""
DNS_ENDPOINT, TCP_ENDPOINT = ("10.1.5.7", 53), ("10.1.5.7", 8583)


def answer_queries(server):
    while True:
        server.sendto(*server.recvfrom(999))


build_single_shop()
run_shell("app", "ip addr add 10.1.5.7/24 dev eth0")
run_shell("dc", "ip addr add 10.1.5.1/24 dev app0")
edit_config("connector-1", "prefixes = []", 'prefixes = ["10.0.0.0/8"]')
start_single_shop()
wait_until_connected()
start_socket_thread(answer_queries, open_socket("app", bind=DNS_ENDPOINT))
start_echo_server("app", TCP_ENDPOINT)

with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(NEW_SERVICE)
run_on_hub("policy push policy.toml" + ("" if IS_CONTROL else " --hold --shop shop-1"))
run_on_hub("policy status --wait 10s")
is_answered = wait_until(lambda: is_echoed("lan", DNS_ENDPOINT, socket.SOCK_DGRAM), 8) is not None
has_tcp = is_echoed("lan", TCP_ENDPOINT, timeout=5)
report_verdict(is_answered and has_tcp, f"DNS is answered: {is_answered}; TCP is echoed: {has_tcp}")
