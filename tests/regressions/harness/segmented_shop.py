"""The single shop with a second LAN for guests, a server on the internet, and a leak detector."""

import contextlib
import socket
import time
from pathlib import Path

from harness.case import BINARY, RUN_DIRECTORY
from harness.nodes import add_node, connect_nodes, enter_namespace, run_shell, start_process
from harness.single_shop import build_single_shop, edit_config, run_on_hub

GUEST_ADDRESS, INTERNET_ADDRESS = "10.129.0.10", "203.0.114.7"
GUEST_SEGMENT = '[[segment]]\nname = "guests"\nprefix_positions = [2]\n'
SECRET = b"PAN=4111111111111111"
ETH_P_ALL = 3
SHOP_CONFIG = "d/shop-1/config.toml"


def build_segmented_shop(interfaces='interfaces = ["lan0", "lan1"]'):
    """The shop's third prefix, 10.130.0.0/24, has no interface."""
    build_single_shop("--hub 192.0.2.1:7000 --service 10.0.0.0/16 --uplink fiber=wan0")
    add_node("guest")
    add_node("internet")
    connect_nodes("guest", "eth0", GUEST_ADDRESS, "shop", "lan1", "10.129.0.1")
    connect_nodes("internet", "eth0", INTERNET_ADDRESS, "net", "internet0", "203.0.114.254")
    run_shell("net", "ip route add 10.128.0.0/14 via 198.51.100.2")
    edit_config("shop-1", 'interfaces = ["lan0"]', interfaces)
    Path(RUN_DIRECTORY, "d/shops.csv").write_text(
        "name,prefixes\nshop-1,10.128.0.0/24 10.129.0.0/24 10.130.0.0/24\n"
    )
    run_on_hub("shops import shops.csv")


def start_shop():
    return start_process("shop", BINARY, "shop", "--config", SHOP_CONFIG)


def stop_process(process):
    process.terminate()
    process.wait()


def run_guard():
    """Runs `nestgate guard`, which fails for an invalid file."""
    run_shell("shop", f"'{BINARY}' guard --config {SHOP_CONFIG} || true")


def reboot_shop():
    """Gives the stopped shop the rules that it has after a boot."""
    run_shell("shop", f"'{BINARY}' cleanup")
    run_guard()


def is_secret_seen(sender, destination, node="net", interface="shop0"):
    """Sends SECRET, and returns whether a packet on `interface` of `node` contains it."""
    with enter_namespace(node):
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
    with capture:
        capture.bind((interface, 0))
        capture.settimeout(0.05)
        with contextlib.suppress(OSError):
            sender.sendto(SECRET, destination)
        deadline = time.monotonic() + 0.3
        while time.monotonic() < deadline:
            with contextlib.suppress(TimeoutError):
                if SECRET in capture.recv(65536):
                    return True
    return False
