"""Checks the promises of docs/promises.md on a running cluster with etcd and saturated links.

It shares no client and no checker with `nestgate lab run`. One run with faults is recorded, and
each test checks one promise against the record. docs/promises.md lists the environment variables.
"""

import math
import os
import statistics
import tomllib
from collections import Counter, defaultdict
from functools import partial
from itertools import pairwise
from pathlib import Path

import pytest
from cluster import Cluster
from conftest import NESTGATE
from lab_topology import Lab, wait_until
from promise_common import PROBE_PORTS, SERVER, Port
from record import PolicyHistory, Record, get_connection_key, group_events, overlaps_interval
from schedule import LONG_LIVED_GATEWAYS, inject_each_fault, inject_random_faults, record_run

TOPOLOGY_PATH = Path(__file__).with_name("topology.toml")
TOPOLOGY = tomllib.loads(TOPOLOGY_PATH.read_text())
SHOP_LINKS = {
    f"shop-{index}": [TOPOLOGY["link"][uplink["link"]] for uplink in group["uplinks"]]
    for index, group in enumerate(g for g in TOPOLOGY["shops"] for _ in range(g["count"]))
}
HUBS = [f"hub-{index}" for index in range(TOPOLOGY["hubs"]["count"])]
CONNECTORS = [f"connector-{index}" for index in range(TOPOLOGY["connectors"]["count"])]
SERVER_ADDRESS = "172.16.0.10"
SIDES = [("client", "server"), ("server", "client")]

SOAK_MINUTES = float(os.environ.get("NESTGATE_SOAK_MINUTES", 0))
SOAK_SEED = int(os.environ.get("NESTGATE_SOAK_SEED", 1))
IS_BENCHMARK = "NESTGATE_TEST_TIMING" in os.environ
# On a busy machine, a throttled gateway may get no core at all.
STOP_KINDS = {"kill", "pause"} if IS_BENCHMARK else {"kill", "pause", "throttle"}

# From docs/promises.md.
MAX_AGE_S = 0.15
MAX_FAILOVER_S = 3
MAX_REFUSAL_DELAY_S = 2
MAX_UNACKNOWLEDGED_BYTES = 10 << 20
MIN_LINK_LOAD = 0.9
MAX_ADDED_DELAY_S = 0.03


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    if path := os.environ.get("NESTGATE_PROMISE_RECORD"):
        return Record.load(Path(path))
    lab = Lab(Path(NESTGATE), tmp_path_factory.mktemp("promises"))
    inject_faults = inject_each_fault
    if SOAK_MINUTES:
        inject_faults = partial(inject_random_faults, duration_s=60 * SOAK_MINUTES, seed=SOAK_SEED)
    try:
        lab.start_topology(TOPOLOGY_PATH, "--store", "etcd", "--log-dir", lab.directory / "logs")
        cluster = Cluster(lab)
        for shop in cluster.shops if "NESTGATE_BLOCK_UDP" in os.environ else []:
            lab.block_udp(shop)
            wait_until(partial(cluster.uses_only_tcp, shop), f"{shop} does not use TCP")
        return record_run(cluster, inject_faults, waits_until_idle=SOAK_MINUTES > 0)
    finally:
        lab.stop_topology()


def assert_no_violation(record, violations):
    """Each violation is a time and a description."""
    lines = [f"{text}, {record.describe_time(time)}" for time, text in sorted(violations)[:30]]
    assert not violations, "\n".join([f"{len(violations)} violations:", *lines])


def extend_limit(record, limit_s, start, end):
    """Adds the time for which the machine was busy to `limit_s`, up to a third of it."""
    if IS_BENCHMARK:
        return limit_s
    return limit_s + min(limit_s / 3, record.measure_harness_error(start, end))


def get_datagram_id(event):
    return event["shop"], event["sender"], event["sequence"]


def get_call_direction(event):
    return event["shop"], "up" if event["sender"] == event["shop"] else "down"


def list_sending_gateways(event):
    """Returns the gateways that can have taken a datagram from its application."""
    return CONNECTORS if event["sender"] == SERVER else [event["sender"]]


def test_bytes_arrive_in_order_exactly_once(record):
    violations = [(event["time"], str(event)) for event in record.events["corruption"]]
    for key, connection in record.connections.items():
        accepts = connection.events["server", "open"]
        if len(accepts) > len(connection.events["client", "open"]):
            violations.append((accepts[-1]["time"], f"{key} was accepted more often than opened"))
        for sender, receiver in SIDES:
            for end in connection.events[receiver, "end_of_stream"]:
                if end["total"] != connection.get_total(sender, "finish"):
                    violations.append((end["time"], f"premature end of stream: {end}"))
    assert_no_violation(record, violations)
    assert len({end["port"] for end in record.events["end_of_stream"]}) == 7
    print(f"\n{len(record.connections)} connections,", end=" ")
    print(f"{sum(event['total'] for event in record.events['close']) / 1e6:.0f} MB compared")


def test_acknowledged_bytes_are_delivered_whichever_gateway_crashes(record):
    violations, sender_roles = [], set()
    for line in list_stream_log_lines(record):
        source, port = get_connection_key(line)
        connection = record.connections[source, port]
        near_side, far_side = SIDES[0] if line["opened_locally"] else SIDES[1]
        for side, name in [(far_side, "acknowledged_bytes"), (near_side, "delivered_bytes")]:
            received_bytes = connection.get_total(side, "close") or 0
            if line[name] > received_bytes:
                violations.append((line["time"], f"{received_bytes} bytes were read: {line}"))
        is_incomplete = line["accepted_bytes"] > (connection.get_total(far_side, "close") or 0)
        if is_incomplete and port in [Port.SLOWLY_READ_UPLOAD, Port.SLOWLY_READ_DOWNLOAD]:
            sender_roles.add(line["node"].split("-")[0])
    assert_no_violation(record, violations)
    assert sender_roles == {"shop", "connector"}, "no kill hit undelivered bytes"


def list_stream_log_lines(record):
    logs = record.stream_logs.items()
    return [line for (_, port), lines in logs if port not in PROBE_PORTS for line in lines]


def test_applications_see_the_address_of_their_peer(record):
    addresses = {shop: address for address, shop in record.shops.items()}
    for event in record.events["datagram_received"]:
        assert event["source_address"] == addresses.get(event["sender"], SERVER_ADDRESS), event
    accepts = [event for event in record.events["open"] if event["side"] == "server"]
    for event in accepts:
        # A connection that ends before its header has no source.
        assert event["source"].partition(":")[0] in [event["peer_address"], ""], event
    assert {event["peer_address"] for event in accepts} == {*record.shops, SERVER_ADDRESS}


def test_only_a_crash_of_its_shop_or_connector_resets_a_flow(record):
    violations = []
    for key, connection in record.connections.items():
        gateways = [connection.shop, *(record.list_connectors(key) or CONNECTORS)]
        errors = connection.events["client", "error"] + connection.events["server", "error"]
        if errors and connection.port != Port.ABORTED_UPLOAD:
            error = min(errors, key=lambda event: event["time"])
            start = connection.events["client", "open"][0]["time"]
            if not record.list_faults(gateways, start, error["time"], ["kill"]):
                violations.append((error["time"], f"{gateways}: {error}"))
    assert_no_violation(record, violations)
    assert record.connections


def test_datagrams_are_intact_and_in_order(record):
    received = record.events["datagram_received"]
    violations = [
        (event["time"], f"corrupt: {event}") for event in received if not event["is_intact"]
    ]
    for events in group_events(received, lambda event: get_datagram_id(event)[:2]).values():
        for previous, event in pairwise(events):
            if event["sequence"] <= previous["sequence"]:
                violations.append((event["time"], f"{event} follows {previous['sequence']}"))
    assert_no_violation(record, violations)
    assert len(set(map(get_call_direction, received))) == 2 * len(SHOP_LINKS)


def test_no_datagram_is_older_than_150_ms(record):
    send_times = {get_datagram_id(event): event["time"] for event in record.events["datagram_sent"]}
    violations, max_age_s = [], 0
    for event in record.events["datagram_received"]:
        start, end = send_times[get_datagram_id(event)], event["time"]
        age_s = end - start
        max_age_s = max(max_age_s, age_s)
        if age_s > MAX_AGE_S and age_s > extend_limit(record, MAX_AGE_S, start, end):
            violations.append((end, f"{event} is {age_s:.4f} s old"))
    print(f"\n{len(record.events['datagram_received'])} datagrams,", end=" ")
    print(f"up to {max_age_s * 1000:.1f} ms old")
    assert_no_violation(record, violations)
    assert max_age_s > 0


def test_flows_resume_within_3_s(record):
    violations, longest_stalls = [], defaultdict(float)
    backoffs = list_connect_backoffs(record)
    for key, times in list_progress_times(record).items():
        outages = record.list_faults([key[0], *CONNECTORS], kinds={*STOP_KINDS, "cut"})
        outages += [fault for fault in record.faults if set(fault["nodes"]) == set(HUBS)]
        outages += backoffs[key[:2]]
        # An outage restarts the time limit.
        times = [time for time in times if record.start < time < record.end]
        times += [time for outage in outages for time in (outage["start"], outage["time"])]
        for start, end in pairwise(sorted([record.start, *times, record.end])):
            middle = (start + end) / 2
            if end - start > 0.2 and not any(overlaps_interval(o, middle, middle) for o in outages):
                if end - start > extend_limit(record, MAX_FAILOVER_S, start, end):
                    violations.append((start, f"{key} stalled for {end - start:.2f} s"))
                longest_stalls[key[1]] = max(longest_stalls[key[1]], end - start)
    print(
        "\nlongest stalls:", *(f"{name} {s:.2f} s;" for name, s in sorted(longest_stalls.items()))
    )
    assert_no_violation(record, violations)
    assert longest_stalls


def list_connect_backoffs(record):
    """Returns, by shop and application, the intervals in which only the client's kernel has a SYN.

    A killed gateway loses the SYNs that it holds. The client then at most doubles its wait.
    """
    backoffs = defaultdict(list)
    for connection in record.connections.values():
        for attempt in connection.events["client", "open"]:
            results = connection.events["server", "open"] + connection.events["client", "close"]
            start, end = attempt["time"], min(event["time"] for event in results)
            for kill in record.list_faults([connection.shop, *CONNECTORS], start, end, ["kill"]):
                retransmission_time = min(end, 2 * kill["time"] - start)
                interval = {"start": kill["time"], "time": max(kill["time"], retransmission_time)}
                backoffs[connection.shop, Port(connection.port).name].append(interval)
    return backoffs


def test_calls_leave_a_failed_connector_within_3_s(record):
    violations, checked_count = [], 0
    calls = {key: times for key, times in list_progress_times(record).items() if key[1] == "CALL"}
    for fault in record.list_faults(CONNECTORS, kinds=["kill", "pause", "cut"]):
        start = fault["start"]
        end = start + extend_limit(record, MAX_FAILOVER_S, start, fault["time"])
        overlapping = [f for f in record.faults if overlaps_interval(f, start - 1, end)]
        if overlapping == [fault] and end < fault["time"]:
            checked_count += 1
            for key, times in calls.items():
                # An earlier datagram may have passed the connector before the fault.
                if not any(start + 1 < time < end for time in times):
                    violations.append((start, f"{key} did not resume"))
    print(f"\n{checked_count} connector faults checked")
    assert_no_violation(record, violations)
    if not checked_count and not IS_BENCHMARK:
        pytest.skip("the applications waited too long for a core during every connector fault")
    assert checked_count


def list_progress_times(record):
    """Returns when each application of each shop received data, over all of its connections."""
    times = defaultdict(list)
    for event in record.events["datagram_received"]:
        shop, direction = get_call_direction(event)
        times[shop, "CALL", direction].append(event["time"])
    for connection in record.connections.values():
        port = Port(connection.port)
        for side in ["client", "server"] if port != Port.ABORTED_UPLOAD else []:
            for event in connection.events[side, "read"]:
                times[connection.shop, port.name, side].append(event["time"])
    # Per shop: a call and three payment flows in both directions, and four files.
    assert len(times) == 12 * len(SHOP_LINKS)
    return times


def test_every_datagram_is_delivered_or_refused(record):
    delivered = set(map(get_datagram_id, record.events["datagram_received"]))
    refusals = {get_datagram_id(event): event for event in record.events["datagram_refused"]}
    violations, max_delay_s = defaultdict(list), 0
    for event in record.events["datagram_sent"]:
        key, start = get_datagram_id(event), event["time"]
        if key in delivered:
            continue
        faults = record.list_faults(
            list_sending_gateways(event), start, start + MAX_REFUSAL_DELAY_S
        )
        kinds = {fault["kind"] for fault in faults}
        if key not in refusals:
            if "kill" not in kinds:
                violations[key[:2], "silently dropped", int(start)].append(start)
        elif not kinds & STOP_KINDS:
            end = refusals[key]["time"]
            max_delay_s = max(max_delay_s, end - start)
            is_late = end - start > MAX_REFUSAL_DELAY_S
            if is_late and end - start > extend_limit(record, MAX_REFUSAL_DELAY_S, start, end):
                violations[key[:2], "refused late", int(start)].append(start)
    print(f"\n{len(refusals)} refusals within {max_delay_s:.2f} s,", end=" ")
    print(f"{len(delivered & refusals.keys())} of them of delivered datagrams")
    assert_no_violation(
        record,
        [(times[0], f"{len(times)} of {key[0]} {key[1]}") for key, times in violations.items()],
    )
    errors = {(get_call_direction(event), event["error"]) for event in refusals.values()}
    assert sum(error == "EHOSTUNREACH" for _, error in errors) == 2 * len(SHOP_LINKS)


def test_backpressure_bounds_what_a_gateway_accepts(record):
    lines = list_stream_log_lines(record)
    backlog_bytes = max(line["accepted_bytes"] - line["acknowledged_bytes"] for line in lines)
    print(f"\nlargest unacknowledged backlog: {backlog_bytes / 1e6:.1f} MB")
    assert backlog_bytes <= MAX_UNACKNOWLEDGED_BYTES


def test_pushes_get_distinct_increasing_numbers(record):
    pushes = [push for push in record.events["push"] if push["version"]]
    print(f"\n{len(pushes)} of {len(record.events['push'])} pushes were confirmed")
    assert set(Counter(push["version"] for push in pushes).values()) == {1}
    for lower, higher in pairwise(sorted(pushes, key=lambda push: push["version"])):
        assert lower["start"] < higher["time"], (lower, higher)
    assert any(b["start"] < a["time"] for a, b in pairwise(pushes)), "no pushes overlapped"
    assert record.events["policy_status"][-1]["version"] >= max(p["version"] for p in pushes)


def test_policy_versions_never_go_down(record):
    lines = record.events["policy_applied"] + record.events["policy_acknowledged"]
    logs = group_events(sorted(lines, key=lambda line: line["monotonic_ns"]), lambda e: e["node"])
    assert logs.keys() == {*SHOP_LINKS, *HUBS, *CONNECTORS}
    for node, log in logs.items():
        versions = [line["version"] for line in log]
        assert versions == sorted(versions), node
        assert versions[-1] == record.events["policy_status"][-1]["version"], node


def test_gateway_with_a_full_disk_applies_versions_without_acknowledging_them(record):
    pushes = [push for push in record.events["push"] if push["version"]]
    violations, applied_count = [], 0
    for interval in record.events["disk_full"]:
        versions = {push["version"] for push in pushes if push["start"] > interval["start"]}
        for line in record.events["policy_applied"] + record.events["policy_acknowledged"]:
            is_affected = line["node"] == interval["node"] and line["time"] < interval["time"]
            if is_affected and line["version"] in versions:
                if line["event"] == "policy_applied":
                    applied_count += 1
                else:
                    violations.append((line["time"], str(line)))
    assert_no_violation(record, violations)
    assert applied_count


def test_no_flow_is_permitted_by_a_version_below_an_acknowledged_one(record):
    history = PolicyHistory(record)
    violations, probes = [], record.events["probe_permitted"]
    for probe in probes:
        # A probe's source port is used again later.
        key, interval = (probe["source"], probe["port"]), (probe["start"], probe["time"] + 5)
        nodes = [probe["node"], *record.list_connectors(key, *interval)]
        version = max(history.get_acknowledged_version(node, probe["start"]) for node in nodes)
        if all(
            push["port"] != probe["port"] for push in history.list_pushes(version, probe["time"])
        ):
            violations.append((probe["start"], f"{probe} follows version {version}"))
    assert_no_violation(record, violations)
    assert len({probe["port"] for probe in probes}) > len(PROBE_PORTS) / 2
    print(f"\n{len(probes)} probes were permitted")


def test_no_datagram_takes_a_link_that_the_acknowledged_version_denies(record):
    history = PolicyHistory(record)
    sent = {get_datagram_id(event): event for event in record.events["datagram_sent"]}
    # Only fiber is faster than this.
    min_delay_s = TOPOLOGY["link"]["lte"]["base_rtt_ms"] / 2000
    denials = [fault for fault in record.faults if fault["kind"] == "deny"]
    violations, checked_calls = [], set()
    for event in record.events["datagram_received"]:
        start, end = sent[get_datagram_id(event)]["start"], event["time"]
        if not any(overlaps_interval(denial, start, end) for denial in denials):
            continue
        senders = list_sending_gateways(event)
        version = min(history.get_acknowledged_version(sender, start) for sender in senders)
        if all(push["denies_fiber"] for push in history.list_pushes(version, end)):
            checked_calls.add(get_call_direction(event))
            if end - start < min_delay_s:
                violations.append((start, f"{event} took fiber after version {version}"))
    assert_no_violation(record, violations)
    assert checked_calls


def test_uplinks_carry_only_encrypted_tunnel_packets(record):
    assert_no_violation(record, [(e["time"], str(e)) for e in record.events["clear_packet"]])
    counts = {event["node"]: event["total"] for event in record.events["packets_inspected"]}
    print(f"\n{sum(counts.values())} uplink packets inspected")
    assert counts.keys() == SHOP_LINKS.keys()


def test_no_gateway_exits_by_itself(record):
    assert set(record.events["stop"][0]["running_gateways"]) == {*SHOP_LINKS, *HUBS, *CONNECTORS}
    print("\nfaults:", dict(Counter(fault["kind"] for fault in record.faults)))


@pytest.mark.skipif(not IS_BENCHMARK, reason="NESTGATE_TEST_TIMING is not set")
def test_voice_gains_at_most_30_ms_at_90_percent_load(record):
    loads, added_delays = {}, {}
    for rate in record.events["link_rate"]:
        capacity = sum(link[rate["direction"]]["rate_mbit"] for link in SHOP_LINKS[rate["shop"]])
        loads[rate["shop"], rate["direction"]] = rate["rate_mbit"] / capacity
    arrivals = {get_datagram_id(e): e["time"] for e in record.events["datagram_received"]}
    steady = record.events["steady"][0]
    sent = [
        e for e in record.events["datagram_sent"] if overlaps_interval(steady, e["time"], e["time"])
    ]
    calls = group_events(sent, get_call_direction)

    def get_delay(event):
        return arrivals.get(get_datagram_id(event), math.inf) - event["start"]

    for shop, links in SHOP_LINKS.items():
        base_rtt_ms = min(link["base_rtt_ms"] for link in links) + TOPOLOGY["hubs"]["app_rtt_ms"]
        round_trips = sorted(
            get_delay(up)
            + get_delay(min(calls[shop, "down"], key=lambda e: abs(e["time"] - up["time"])))
            for up in calls[shop, "up"]
        )
        added_delays[shop] = round_trips[int(len(round_trips) * 0.99)] - base_rtt_ms / 1000
        print(f"\n{shop}: {added_delays[shop] * 1000:.1f} ms added at p99;", end=" ")
        print(f"load {loads[shop, 'up']:.1%} up, {loads[shop, 'down']:.1%} down", end="")
    assert min(loads.values()) >= MIN_LINK_LOAD
    assert max(added_delays.values()) <= MAX_ADDED_DELAY_S


@pytest.mark.skipif(SOAK_MINUTES < 10, reason="NESTGATE_SOAK_MINUTES is below 10")
@pytest.mark.parametrize("node", LONG_LIVED_GATEWAYS)
def test_memory_use_is_flat(record, node):
    """Buffers grow to their limits at first, so the last third may exceed the others a little."""
    medians = compute_medians_of_thirds(list_samples(record, node, "memory_mb"))
    print(f"\n{node}: median MB by third {medians}", end="")
    assert medians[2] <= 1.05 * max(medians[:2]) + 0.5


@pytest.mark.skipif(not SOAK_MINUTES, reason="NESTGATE_SOAK_MINUTES is not set")
@pytest.mark.parametrize("node", LONG_LIVED_GATEWAYS)
def test_descriptors_are_closed_when_the_flows_have_ended(record, node):
    """Under load a connector's count follows the shops that use it, so only idle counts compare."""
    first, *counts, last = list_samples(record, node, "descriptor_count")
    print(f"\n{node}: {first} descriptors before, {last} after;", end=" ")
    print(f"median by third {compute_medians_of_thirds(counts)}", end="")
    # It may keep a connection to each etcd member.
    assert last <= first + len(HUBS)


def list_samples(record, node, name):
    return [sample[name] for sample in record.events["resources"] if sample["node"] == node]


def compute_medians_of_thirds(values):
    count = len(values) // 3
    return [round(statistics.median(values[i * count :][:count]), 1) for i in range(3)]
