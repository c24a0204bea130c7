"""A push that adds a connector to a service fails no routed connect() (ACC-3, TCP-7, POOL-1).

Trigger: no fault. A server connects to `routed_tcp_ports` in two shops on LTE, which prefer
different connectors. A push gives the service both connectors instead of one.
Expected: every connect() around that push succeeds, because both versions allow it.
Failure: the added connector has the version first, and the shop answers its SYN as prohibited.
CONTROL=1 has the same pushes, all with both connectors.
"""

import re
import socket
import time
from collections import Counter
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, get_error_name, report_verdict
from harness.cluster import (
    build_topology_with_uplinks,
    get_lan_address,
    launch_cluster_on_slow_links,
    run_operator_command,
)
from harness.single_shop import edit_config
from harness.sockets import open_socket, start_echo_server, start_thread

PORT, RESULTS = 8583, Counter()
SECOND_SERVICE = """
[[service]]
name = "second"
connectors = ["connector-2"]
prefixes = ["10.9.0.0/16"]
"""


def push_policy(connector_numbers):
    names = ", ".join(f'"connector-{number}"' for number in connector_numbers)
    text = re.sub(r"connectors = \[.*\]", f"connectors = [{names}]", policy_text)
    POLICY_PATH.write_text(text + SECOND_SERVICE)
    assert run_operator_command("policy push policy.toml")[0] == 0, "set-up failed: no push"


def connect_to_shop(shop):
    with open_socket("app", socket.SOCK_STREAM, timeout=8) as client:
        try:
            client.connect((get_lan_address(shop), PORT))
            RESULTS["ok"] += 1
        except OSError as error:
            RESULTS[get_error_name(error)] += 1


build_topology_with_uplinks(
    [[("lte", 300, 20, False)]] * 2,
    hub_count=2,
    connector_count=2,
    has_etcd=False,
    min_preferred_connectors=2,
)
POLICY_PATH = Path(RUN_DIRECTORY, "d/policy.toml")
policy_text = POLICY_PATH.read_text()
push_policy([1, 2])
for gateway in "shop-1", "shop-2", "connector-1", "connector-2":
    edit_config(gateway, "[intercept]\n", f"[intercept]\nrouted_tcp_ports = [{PORT}]\n")
launch_cluster_on_slow_links()
for shop in 1, 2:
    start_echo_server(f"lan-{shop}", (get_lan_address(shop), PORT))
for _ in range(4):
    push_policy([1, 2] if IS_CONTROL else [1])
    time.sleep(3)
    threads = [start_thread(push_policy, [1, 2])]
    for _ in range(50):
        threads += [start_thread(connect_to_shop, shop) for shop in (1, 2)]
        time.sleep(0.02)
    for thread in threads:
        thread.join()
report_verdict(set(RESULTS) == {"ok"}, f"results of connect(): {dict(RESULTS)}")
