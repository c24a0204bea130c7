"""No gateway exits by itself; it installs each policy; a new service is kept off the uplinks.

Trigger: the shop's and the connector's hosts have `net.ipv6.conf.all.disable_ipv6 = 1`, and use
only IPv4. The operator imports another shop that has an IPv6 prefix. Then a push adds an IPv4
service, and both gateways restart.
Expected: IPv4 continues as before: the push is acknowledged, the new service is in the tunnel,
and the gateways start.
Failure: each update of the rules fails with "cannot add Route { .. fd00:2::/64 .. }: Permission
denied". The push is not acknowledged, and the new service's datagrams leave on the uplink in
clear text. After the restart both gateways exit with status 2, before they could receive a
corrected inventory.
CONTROL=1 imports the other shop without its IPv6 prefix.
"""

import contextlib
import signal
import socket
import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import enter_namespace, run_shell, start_process
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, open_socket

PREFIXES = "10.128.2.0/24" if IS_CONTROL else "10.128.2.0/24 fd00:2::/64"
NEW_SERVICE = ("10.7.0.9", 4000)
ETH_P_IP = 0x0800
NODES = {"shop-1": "shop", "connector-1": "dc"}


def run_command(*arguments):
    with enter_namespace("hub"):
        return subprocess.run(
            [BINARY, *arguments], cwd=f"{RUN_DIRECTORY}/d", capture_output=True, text=True
        )


def is_sent_in_clear():
    """Whether the payload of a datagram for the new service appears on the shop's uplink."""
    with enter_namespace("net"):
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM)
        capture.bind(("shop0", ETH_P_IP))
    capture.settimeout(2)
    open_socket("lan").sendto(b"card number", NEW_SERVICE)
    deadline = time.monotonic() + 2
    with contextlib.suppress(TimeoutError):
        while time.monotonic() < deadline:
            if b"card number" in capture.recv(2000):
                return True
    return False


build_single_shop()
for node in NODES.values():
    run_shell(
        node, "sysctl -qw net.ipv6.conf.all.disable_ipv6=1 net.ipv6.conf.default.disable_ipv6=1"
    )
gateways = start_single_shop()
wait_until_connected()

with Path(f"{RUN_DIRECTORY}/d/new.csv").open("w") as file:
    file.write(f"name,prefixes\nshop-2,{PREFIXES}\n")
run_command("shops", "import", "new.csv").check_returncode()
time.sleep(8)
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(
        '\n[[service]]\nname = "new"\nconnectors = ["connector-1"]\nprefixes = ["10.7.0.0/24"]\n'
    )
run_command("policy", "push", "policy.toml").check_returncode()
is_acknowledged = run_command("policy", "status", "--wait", "15s").returncode == 0
has_leak = is_sent_in_clear()

for name, node in NODES.items():
    gateways[name].send_signal(signal.SIGINT)
    gateways[name].wait()
    gateways[name] = start_process(node, BINARY, name[:-2], "--config", f"d/{name}/config.toml")
has_restarted = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 15) is not None
print(
    Path(f"{RUN_DIRECTORY}/shop.log").read_text().splitlines(True)[-1],
    {name: gateways[name].poll() for name in NODES},
)
report_verdict(
    is_acknowledged and not has_leak and has_restarted,
    f"push acknowledged: {is_acknowledged}; clear text on the uplink: {has_leak}; payments work"
    f" after a restart: {has_restarted}",
)
