"""The tunnels of a pool follow a connector to its new source port, before the previous one closes.

Trigger: the only hub is cut off until both connectors have changed their ports. The shop's replies
pass from one connector to the other. CONTROL=1 has no fault.
Expected: within 7 s of the recovery, payments work and no packet goes to a previous port.
Failure: the tunnels use those ports until they close after 10 s. Passed packets are then lost for
about 0.3 s, although nothing has failed.
"""

import re
import time

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.cluster import (
    CONNECTOR_NUMBERS,
    ECHO_ENDPOINT,
    build_topology,
    drop_packets,
    find_preferred_connector,
    launch_cluster,
    route_to_connectors,
)
from harness.nodes import run_shell
from harness.sockets import is_echoed


def list_ports(connector):
    return set(re.findall(r"0\.0\.0\.0:(\d+)", run_shell(f"connector-{connector}", "ss -Huan")))


def have_ports_changed():
    return all(len(list_ports(it) - ports[it]) >= len(ports[it]) for it in CONNECTOR_NUMBERS)


def count_packets():
    return sum(map(int, re.findall(r"packets (\d+)", run_shell("net", "nft list table ip ports"))))


def is_settled():
    initial_count = count_packets()
    is_working = is_echoed("lan-1", ECHO_ENDPOINT)
    time.sleep(1)
    return is_working and count_packets() == initial_count


build_topology(
    shop_count=1,
    hub_count=1,
    connector_count=2,
    has_etcd=False,
    has_lte=False,
    has_delay=False,
    connector_workers=1,
)
launch_cluster()
route_to_connectors([3 - find_preferred_connector(1)])
ports = {connector: list_ports(connector) for connector in CONNECTOR_NUMBERS}
chain = "add chain ip ports forwarded {type filter hook forward priority 1;}"
run_shell("net", f"nft 'add table ip ports; {chain}'")
if not IS_CONTROL:
    end_outage = drop_packets("iifname hub1", "oifname hub1")
    assert wait_until(have_ports_changed, 20) is not None, "set-up failed: no new source ports"
    end_outage()
    for connector, previous_ports in ports.items():
        match = f"oifname dc{connector} udp dport {{ {', '.join(previous_ports)} }}"
        run_shell("net", f"nft 'add rule ip ports forwarded {match} counter'")
assert wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT), 20) is not None, "no recovery"
settling_time_s = wait_until(is_settled, 7)
report_verdict(
    settling_time_s is not None,
    f"seconds until the previous ports are unused: {settling_time_s}; packets: {count_packets()}",
)
