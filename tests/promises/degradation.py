"""Faults that leave every gateway running. Each is a context manager, and ends with its block."""

import sys
from contextlib import contextmanager

from conftest import TESTS_DIRECTORY
from routing import get_connector_address

HUB_PORTS = "{ udp . 4500, tcp . 443 }"


@contextmanager
def change_host(cluster, node, script, undo_script, **fields):
    with cluster.log_interval("fault", **fields):
        cluster.run_command(node, "sh", "-ec", script)
        yield
        cluster.run_command(node, "sh", "-ec", undo_script)


def drop_arriving_packets(cluster, node, condition, **fields):
    chain = f"chain input {{ type filter hook input priority 0; {condition} drop; }}"
    script = f"nft 'table inet fault {{ {chain}; }}'"
    return change_host(cluster, node, script, "nft delete table inet fault", **fields)


def drop_fiber_downlink(cluster, shop, loss_pct=100):
    condition = f"iifname wan0 {format_probability(loss_pct)}"
    kind = "uplink" if loss_pct == 100 else "lossy uplink"
    return drop_arriving_packets(cluster, shop, condition, kind=kind, nodes=[], shop=shop)


def drop_hub_packets(cluster, hub, loss_pct):
    condition = f"meta l4proto . th dport {HUB_PORTS} {format_probability(loss_pct)}"
    return drop_arriving_packets(cluster, hub, condition, kind="lossy hub", nodes=[hub])


def format_probability(percentage):
    return f"numgen random mod 100 <= {percentage - 1}"


def limit_hub_rate(cluster, hub, rate_mbit):
    """Queues the hub's tunnel packets for up to 0.5 s. Those of its etcd member pass."""
    condition = f"meta l4proto . th sport {HUB_PORTS}"
    chain = f'type filter hook output priority 0; {condition} meta priority set "1:1"'
    script = f"""
        tc qdisc add dev wan0 root handle 1: htb
        tc class add dev wan0 parent 1: classid 1:1 htb rate 1gbit quantum 1500
        tc qdisc add dev wan0 parent 1:1 tbf rate {rate_mbit}mbit burst 6k latency 500ms
        nft 'table inet fault {{ chain output {{ {chain}; }}; }}'
    """
    undo_script = "tc qdisc del dev wan0 root; nft delete table inet fault"
    return change_host(cluster, hub, script, undo_script, kind="slow hub", nodes=[hub])


@contextmanager
def fill_state_disk(cluster, node):
    state = cluster.directory / node / "state"
    # The disk is full before the gateway sees it.
    script = f"""
        mount --mkdir -t tmpfs -o size=4k tmpfs {state}.full
        head -c 4096 /dev/zero > {state}.full/filler
        mount --bind {state}.full {state}
        umount {state}.full
    """
    with (
        change_host(cluster, node, script, f"umount -l {state}", kind="full disk", nodes=[node]),
        # Unlike the fault's interval, this one excludes the scripts.
        cluster.log_interval("disk_full", node=node),
    ):
        yield


def route_through_all_connectors(cluster):
    """Overrides the BGP routes with ECMP, so half of the packets reach the other connector."""
    indices = range(len(cluster.connectors))
    next_hops = " ".join(f"nexthop via {get_connector_address(index)}" for index in indices)
    script = f"ip route replace 10.0.0.0/8 table 1 {next_hops}; ip rule add table 1"
    return change_host(cluster, "router", script, "ip rule del table 1", kind="ecmp", nodes=[])


@contextmanager
def overload_shop(cluster, shop):
    lab, lan = cluster.lab, shop.replace("shop", "lan")
    address = lab.nodes[lan]["addresses"][0].rpartition(".")[0] + ".66"
    scripts = [f"ip address {verb} {address}/32 dev eth0" for verb in ["add", "del"]]
    with change_host(cluster, lan, *scripts, kind="overload", nodes=[shop]):
        path = TESTS_DIRECTORY / "applications/promise_flood.py"
        flood = lab.start_program(lan, sys.executable, path, address, lab.application_address)
        yield
        assert flood.is_running(), flood.stderr_path.read_text()
        flood.process.kill()
        flood.process.wait()
