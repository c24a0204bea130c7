"""Runs the applications and a fault schedule on a cluster, and returns the record."""

import itertools
import json
import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from cluster import repeat_in_background
from conftest import TESTS_DIRECTORY
from degradation import (
    drop_fiber_downlink,
    drop_hub_packets,
    fill_state_disk,
    limit_hub_rate,
    overload_shop,
    route_through_all_connectors,
)
from lab_topology import wait_until
from promise_common import PROBE_PORTS, SERVER, START_PATH, STOP_PATH
from record import Record
from routing import start_routing_daemons

WARMUP_S = 5
STEADY_S = 8
# Longer than the promised 3 s, so that only a failover keeps the promise.
HUB_FAULT_S = 3.5
EDGE_FAULT_S = 1.5
RECOVERY_S = 1.5
# Longer than any promised recovery or refusal.
FINAL_RECOVERY_S = 4
# A UDP flow ends after 120 idle seconds, and its socket closes 3 s later.
FLOW_EXPIRY_S = 127
PUSH_INTERVAL_S = 2
SAMPLE_INTERVAL_S = 5
# The soak never kills these, so that a leak accumulates in them.
LONG_LIVED_GATEWAYS = ["shop-1", "hub-0", "connector-0"]


def record_run(cluster, inject_faults, waits_until_idle):
    lab = cluster.lab
    start_routing_daemons(cluster)
    # Only the old disks and the backup permit the first probe port.
    assert cluster.push_policy(PROBE_PORTS[0])
    cluster.wait_for_policy()
    cluster.save_disks()
    cluster.sample_resources()
    programs = start_applications(cluster)
    ports = itertools.cycle(PROBE_PORTS[2:])

    def push_concurrently():
        with ThreadPoolExecutor() as pool:
            pushes = [
                pool.submit(cluster.push_policy, next(ports), node=node)
                for node in cluster.connectors
            ]
        for push in pushes:
            push.result()

    with (
        repeat_in_background(push_concurrently, PUSH_INTERVAL_S),
        repeat_in_background(cluster.sample_resources, SAMPLE_INTERVAL_S),
    ):
        time.sleep(WARMUP_S)
        measure_link_rates(cluster)
        inject_faults(cluster)
        time.sleep(FINAL_RECOVERY_S)
    cluster.log_event("stop", running_gateways=list(cluster.list_pids()))
    (lab.directory / STOP_PATH).touch()
    idle_time = time.monotonic() + FLOW_EXPIRY_S
    time.sleep(FINAL_RECOVERY_S)
    events = wait_for_connections(programs)
    cluster.wait_for_policy()
    if waits_until_idle:
        time.sleep(max(0, idle_time - time.monotonic()))
        cluster.sample_resources()
    assert [p.stderr_path.read_text() for _, p in programs if not p.is_running()] == []

    for node in cluster.gateways:
        for line in cluster.read_flow_log(node):
            events.append({**line, "time": line["unix_ms"] / 1000, "node": node})
    for node, description in lab.nodes.items():
        if node.startswith("lan"):
            shop = node.replace("lan", "shop")
            cluster.log_event("lan", shop=shop, address=description["addresses"][0])
    events = sorted(events + cluster.events, key=lambda event: event["time"])
    with (lab.directory / "record.jsonl").open("w") as file:
        file.writelines(json.dumps(event) + "\n" for event in events)
    return Record(events)


def start_applications(cluster):
    """Returns each program with the name of its shop, or with `SERVER`."""
    lab, programs = cluster.lab, []
    lans = {shop: shop.replace("shop", "lan") for shop in cluster.shops}
    lan_addresses = [lab.nodes[lan]["addresses"][0] for lan in lans.values()]

    def start_program(gateway, name, *addresses):
        command = [sys.executable, TESTS_DIRECTORY / "applications" / name, gateway, *addresses]
        programs.append((gateway, lab.start_program(lans.get(gateway, gateway), *command)))

    start_program(SERVER, "promise_streams.py", lab.application_address, *lan_addresses)
    for shop, address in zip(cluster.shops, lan_addresses, strict=True):
        start_program(shop, "promise_streams.py", address, lab.application_address)
        sniffer_path = TESTS_DIRECTORY / "applications/promise_sniffer.py"
        programs.append((shop, lab.start_program(shop, sys.executable, sniffer_path)))
    for gateways in [[SERVER], cluster.shops]:
        for gateway in gateways:
            start_program(gateway, "promise_calls.py", lab.application_address)
        for _, program in programs:
            program.wait_for_output("listening")
    (lab.directory / START_PATH).touch()
    return programs


def measure_link_rates(cluster):
    def read_counters():
        return {shop: (cluster.list_uplink_bytes(shop), time.time()) for shop in cluster.shops}

    with cluster.log_interval("steady"):
        first_counters = read_counters()
        time.sleep(STEADY_S)
        for shop, (totals, end) in read_counters().items():
            first_totals, start = first_counters[shop]
            for direction, first, last in zip(["down", "up"], first_totals, totals, strict=True):
                rate_mbit = (last - first) * 8e-6 / (end - start)
                cluster.log_event("link_rate", shop=shop, direction=direction, rate_mbit=rate_mbit)


def wait_for_connections(programs):
    """Returns the applications' events once every connection has ended at both sides."""
    events, counts = [], Counter()
    with ExitStack() as stack:
        files = [(node, stack.enter_context(p.stdout_path.open("rb"))) for node, p in programs]

        def read_events():
            for node, file in files:
                for line in file:
                    if not line.endswith(b"\n"):
                        file.seek(-len(line), 1)
                        break
                    events.append({**json.loads(line), "node": node})
                    counts[events[-1]["event"]] += 1
            return counts["open"] == counts["close"]

        wait_until(read_events, "a connection ended with neither an end of stream nor an error")
    return events


def hold_fault(cluster, fault, duration_s):
    with fault:
        time.sleep(duration_s)
    time.sleep(RECOVERY_S)
    cluster.wait_for_store()


def inject_each_fault(cluster):
    """Applies each kind of fault to the gateways that serve the first shop."""
    shop = cluster.shops[0]
    for create_fault in [
        lambda hub, _: cluster.kill_node(hub, "empty"),
        lambda hub, _: cluster.suspend_nodes("pause", hub),
        lambda hub, _: cluster.kill_node(hub, "old"),
        lambda hub, standby: cluster.suspend_nodes("cut", hub, standby),
        lambda *_: cluster.suspend_nodes("cut", *cluster.hubs),
        lambda *_: drop_fiber_downlink(cluster, shop),
        lambda *_: drop_fiber_downlink(cluster, shop, 10),
        lambda hub, _: drop_hub_packets(cluster, hub, 30),
        lambda *_: overload_shop(cluster, shop),
    ]:
        hold_fault(cluster, create_fault(*cluster.list_hubs(shop)[:2]), HUB_FAULT_S)
    with (
        fill_state_disk(cluster, shop),
        fill_state_disk(cluster, cluster.find_connector(shop)),
        route_through_all_connectors(cluster),
    ):
        hold_fault(cluster, limit_hub_rate(cluster, cluster.list_hubs(shop)[0], 1), HUB_FAULT_S)
        hold_fault(cluster, cluster.drain_hub(cluster.list_hubs(shop)[0]), 0)
    hold_fault(cluster, cluster.deny_fiber_to_voice(), EDGE_FAULT_S)
    hold_fault(cluster, cluster.throttle_node(cluster.find_connector(shop)), HUB_FAULT_S)
    for node in [cluster.find_connector(shop), shop]:
        hold_fault(cluster, cluster.upgrade_node(node), 0)
    for action in ["pause", "cut"]:
        hold_fault(
            cluster, cluster.suspend_nodes(action, cluster.find_connector(shop)), HUB_FAULT_S
        )
        for node in [cluster.find_connector(shop), shop]:
            hold_fault(cluster, cluster.suspend_nodes(action, node), EDGE_FAULT_S)
    hold_fault(cluster, cluster.kill_node(cluster.find_connector(shop), "empty"), EDGE_FAULT_S)
    hold_fault(cluster, cluster.kill_node(shop, "old"), EDGE_FAULT_S)

    # Every disk that these gateways can read agrees on the old version.
    connector = cluster.find_connector(shop)
    with (
        cluster.kill_node(shop, "old"),
        cluster.kill_node(connector, "old"),
        cluster.restore_store(),
    ):
        cluster.apply_action("restart", shop, connector)
        time.sleep(HUB_FAULT_S)


def inject_random_faults(cluster, duration_s, seed):
    """Applies one fault, or two that overlap, at a time."""
    generator = random.Random(seed)
    deadline = time.monotonic() + duration_s
    # A short run may never draw these.
    with fill_state_disk(cluster, cluster.shops[0]):
        hold_fault(cluster, cluster.deny_fiber_to_voice(), EDGE_FAULT_S)
    while time.monotonic() < deadline:
        first_node, second_node = generator.sample(cluster.gateways, 2)
        if generator.random() < 0.05:
            first_fault = cluster.suspend_nodes("cut", *cluster.hubs)
            hold_fault(cluster, first_fault, generator.uniform(1, 20))
            continue
        # etcd tolerates one lost disk among three.
        second_disks = ["kept"] if first_node in cluster.hubs else ["kept", "old", "empty"]
        faults = [
            draw_fault(cluster, generator, first_node, ["kept", "old", "empty"]),
            draw_fault(cluster, generator, second_node, second_disks),
        ][: generator.choice([1, 2])]
        with ThreadPoolExecutor() as pool:
            tasks = []
            for fault in faults:
                tasks.append(pool.submit(hold_fault, cluster, fault, generator.uniform(0.1, 6)))
                time.sleep(generator.uniform(0, 1))
        for task in tasks:
            task.result()
        cluster.wait_for_policy()


def draw_fault(cluster, generator, node, disks):
    faults = [cluster.suspend_nodes("pause", node), cluster.suspend_nodes("cut", node)]
    faults += [cluster.throttle_node(node), fill_state_disk(cluster, node)]
    if node in cluster.hubs:
        faults.append(drop_hub_packets(cluster, node, generator.randint(2, 50)))
        faults.append(limit_hub_rate(cluster, node, generator.randint(1, 10)))
    if node in cluster.shops:
        faults.append(overload_shop(cluster, node))
    if node == cluster.connectors[0]:
        faults.append(route_through_all_connectors(cluster))
    if node not in LONG_LIVED_GATEWAYS:
        faults += [cluster.kill_node(node, generator.choice(disks)) for _ in range(2)]
        faults.append(
            cluster.drain_hub(node) if node in cluster.hubs else cluster.upgrade_node(node)
        )
    if node in cluster.shops[:-1]:
        faults += [
            drop_fiber_downlink(cluster, node, loss) for loss in [100, generator.randint(2, 30)]
        ]
    # Two of these must not overlap.
    if node == cluster.shops[0]:
        faults.append(cluster.deny_fiber_to_voice())
    return generator.choice(faults)
