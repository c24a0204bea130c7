"""BGP between the connectors and the data centre's router, with the packaged example."""

import json

from conftest import TESTS_DIRECTORY
from lab_topology import wait_until

EXAMPLE_PATH = TESTS_DIRECTORY.parent / "packaging/examples/bird.conf"
ROUTER_CONFIG = """
router id 172.16.0.1;
protocol device {}
protocol bfd { interface "*" { interval 100 ms; multiplier 3; }; }
protocol kernel { ipv4 { import none; export all; }; }
"""
NEIGHBOR_CONFIG = """
protocol bgp {{
    local as 65000; neighbor {} as 65001; bfd on; connect delay time 1;
    ipv4 {{ import all; export none; }};
}}
"""


def start_routing_daemons(cluster):
    """Returns when the router has a route to every shop."""
    configs = {"router": ROUTER_CONFIG}
    for index, connector in enumerate(cluster.connectors):
        configs[connector] = EXAMPLE_PATH.read_text().replace("172.16.1.", f"172.17.{index}.")
        configs["router"] += NEIGHBOR_CONFIG.format(get_connector_address(index))
    for node, config in configs.items():
        (cluster.lab.directory / f"{node}.conf").write_text(f"log stderr all;\n{config}")
        command = ["bird", "-f", "-c", f"{node}.conf", "-s", f"{node}.ctl"]
        # The lab has real-time priority, and BFD takes a starved daemon for a dead one.
        cluster.lab.start_program(node, "chrt", "--fifo", 50, *command)
    cluster.run_command("router", "ip", "route", "replace", "unreachable", "10.0.0.0/8")

    def count_routes():
        command = ["ip", "-json", "route", "show", "proto", "bird"]
        return len(json.loads(cluster.run_command("router", *command)))

    wait_until(lambda: count_routes() == len(cluster.shops), "the router has learned no routes")


def get_connector_address(index):
    """Returns a connector's address toward the router."""
    return f"172.17.{index}.2"
