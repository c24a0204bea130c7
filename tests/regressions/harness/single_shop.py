"""One shop, two hubs and one connector, from the files of `nestgate init` in the directory `d`.

lan - shop - net - dc (connector) - app
              |
             hub (both hubs)
"""

import time
from pathlib import Path

from harness.case import BINARY, RUN_DIRECTORY, wait_until
from harness.nodes import (
    NAMESPACE_PATHS,
    add_node,
    build_delay_line,
    connect_nodes,
    run_shell,
    start_process,
)
from harness.sockets import is_echoed, start_echo_server

LAN_ADDRESS, SERVER_ADDRESS = "10.128.0.10", "10.0.5.7"
PAYMENT_ENDPOINT = (SERVER_ADDRESS, 8583)
INIT_OPTIONS = "--hub 192.0.2.1:7000 --hub 192.0.2.1:7100 --service 10.0.0.0/16 --uplink fiber=wan0"


def build_single_shop(options=INIT_OPTIONS):
    for node in "lan", "shop", "net", "hub", "dc", "app":
        add_node(node)
    connect_nodes("lan", "eth0", LAN_ADDRESS, "shop", "lan0", "10.128.0.1")
    connect_nodes("shop", "wan0", "198.51.100.2", "net", "shop0", "198.51.100.254")
    connect_nodes("hub", "eth0", "192.0.2.1", "net", "hub0", "192.0.2.254")
    connect_nodes("dc", "eth0", "203.0.113.1", "net", "dc0", "203.0.113.254")
    connect_nodes("app", "eth0", SERVER_ADDRESS, "dc", "app0", "10.0.5.1")
    lan_option = "" if "--lan" in options else "--lan lan0"
    run_shell("hub", f"'{BINARY}' init d {options} {lan_option}")


def add_delayed_uplink(index, one_way_ms):
    """Connects the shop's wan{index} to the router through a delay line of 20 Mbit/s."""
    ends = NAMESPACE_PATHS["shop"], f"wan{index}", NAMESPACE_PATHS["net"], f"up{index}"
    start_process("net", build_delay_line(), *ends, str(one_way_ms), "20", "200")
    time.sleep(0.5)
    run_shell("net", f"ip addr add 172.22.{index}.254/24 dev up{index}; ip link set up{index} up")
    run_shell(
        "shop",
        f"ip addr add 172.22.{index}.2/24 dev wan{index}; ip link set wan{index} up; "
        f"ip route add default via 172.22.{index}.254 dev wan{index} metric {index + 1}",
    )


def edit_config(gateway, old_text, new_text):
    path = Path(RUN_DIRECTORY, "d", gateway, "config.toml")
    text = path.read_text()
    assert old_text in text
    path.write_text(text.replace(old_text, new_text))


def run_on_hub(arguments):
    """Runs an operator's command, which must succeed, and returns its standard output."""
    return run_shell("hub", f"cd d; '{BINARY}' {arguments}")


def extend_policy(addition):
    """Appends to the policy, pushes it, and waits until the gateways have acknowledged it."""
    with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
        policy.write(addition)
    run_on_hub("policy push policy.toml")
    run_on_hub("policy status --wait 10s")


def start_single_shop():
    """Starts each gateway that has a directory, and returns the processes by name."""
    nodes = {"hub-1": "hub", "hub-2": "hub", "connector-1": "dc", "shop-1": "shop"}
    return {
        name: start_process(node, BINARY, name[:-2], "--config", f"d/{name}/config.toml")
        for name, node in nodes.items()
        if Path(RUN_DIRECTORY, "d", name).is_dir()
    }


def wait_until_connected():
    """Starts an echo server at PAYMENT_ENDPOINT, and waits until the LAN reaches it."""
    start_echo_server("app", PAYMENT_ENDPOINT)

    def is_echoed_in_time():
        # The shop would count a probe that gives up during its start as a failed payment.
        start_time = time.monotonic()
        return is_echoed("lan", PAYMENT_ENDPOINT, timeout=10) and time.monotonic() < start_time + 1

    seconds = wait_until(is_echoed_in_time, 15)
    assert seconds is not None, "set-up failed: no tunnel"
    time.sleep(1)
