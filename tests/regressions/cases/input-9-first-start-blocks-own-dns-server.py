"""Hub addresses may be DNS names; an enrolled shop starts if DNS works at its first start.

Trigger: the hubs have DNS names, and the DNS server of the shop's uplink has an address inside
a service's prefix, as a home router at 10.0.0.1 or an LTE carrier's resolver in 10.0.0.0/8 has.
DNS works on the host, and `enroll` succeeds.
Expected: the shop reaches its hubs.
Failure: the shop installs its interception rules before it resolves the names, and then refuses
its own DNS queries. It never connects, also after a restart.
CONTROL=1 gives the DNS server an address outside the service.
"""

import shutil
import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import enter_namespace, run_shell, start_process
from harness.single_shop import PAYMENT_ENDPOINT, build_single_shop, start_single_shop
from harness.sockets import is_echoed, start_echo_server

DNS_IP = "10.1.0.1" if IS_CONTROL else "10.0.0.1"


def build_command(*arguments):
    """Runs the program in a mount namespace of its own, whose resolv.conf names DNS_IP."""
    return [
        "unshare",
        "--mount",
        "sh",
        "-ec",
        f'mount --bind {RUN_DIRECTORY}/resolv.conf /etc/resolv.conf; exec "$@"',
        "sh",
        BINARY,
        *arguments,
    ]


def run_command(node, *arguments):
    with enter_namespace(node):
        return subprocess.run(
            build_command(*arguments),
            cwd=f"{RUN_DIRECTORY}/d",
            stdout=subprocess.PIPE,
            text=True,
            check=True,
        ).stdout


build_single_shop()
with Path(f"{RUN_DIRECTORY}/resolv.conf").open("w") as file:
    file.write(f"nameserver {DNS_IP}\noptions timeout:1\n")
run_shell("net", f"ip addr add {DNS_IP}/32 dev lo")
start_process(
    "net",
    "dnsmasq",
    "--keep-in-foreground",
    "--conf-file=/dev/null",
    "--pid-file=",
    "--user=root",
    "--no-resolv",
    "--no-hosts",
    "--bind-interfaces",
    f"--listen-address={DNS_IP}",
    "--local=/test/",
    "--host-record=hubs.example.test,192.0.2.1",
)
policy = Path(f"{RUN_DIRECTORY}/d/policy.toml").read_text()
for port in [7000, 7100]:
    address = f'["192.0.2.1:{port}"]'
    policy = policy.replace(
        f"addresses = {address}",
        f'addresses = ["hubs.example.test:{port}"]\nconnector_addresses = {address}',
    )
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("w") as file:
    file.write(policy)
run_command("hub", "policy", "push", "policy.toml", "--force")
with Path(f"{RUN_DIRECTORY}/d/token").open("w") as file:
    file.write(run_command("hub", "shops", "token", "shop-1"))
shutil.rmtree(f"{RUN_DIRECTORY}/d/shop-1")
start_single_shop()
time.sleep(3)
print(
    run_command(
        "shop",
        "enroll",
        "shop-1",
        "--token-file",
        "token",
        "--uplink",
        "fiber=wan0",
        "--lan",
        "lan0",
    )
)

start_echo_server("app", PAYMENT_ENDPOINT)
start_process("shop", *build_command("shop", "--config", "d/shop-1/config.toml"))
delay = wait_until(lambda: is_echoed("lan", PAYMENT_ENDPOINT), 30)
print(Path(f"{RUN_DIRECTORY}/shop.log").read_text())
report_verdict(delay is not None, f"seconds until the first payment: {delay}")
