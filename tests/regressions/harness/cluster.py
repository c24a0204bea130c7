"""Several shops, hubs and connectors, each on a node of its name, from the directory `d`.

lan-N - shop-N - net - connector-N - rt - app
                  |
                hub-N (and etcd-N)
"""

import atexit
import base64
import collections
import contextlib
import csv
import hashlib
import json
import os
import re
import shutil
import signal
import socket
import subprocess
import time
import tomllib
from pathlib import Path

from harness.case import BINARY, RUN_DIRECTORY, kill_children, wait_until
from harness.nodes import (
    NAMESPACE_PATHS,
    add_node,
    build_delay_line,
    connect_nodes,
    enter_namespace,
    fork_in_node,
    run_shell,
    start_process,
)
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import (
    exchange_voice,
    is_echoed,
    open_socket,
    start_echo_server,
    start_socket_thread,
)

SHOP_NUMBERS, HUB_NUMBERS, CONNECTOR_NUMBERS = [], [], []
# After an upgrade, only PROCESS_IDS has a gateway's current process.
PROCESS_IDS, PROCESSES = {}, {}
ECHO_ENDPOINT = (SERVER_ADDRESS, 8590)


def get_lan_address(shop):
    return f"10.128.{shop - 1}.10"


def list_gateways():
    roles = ("hub", HUB_NUMBERS), ("connector", CONNECTOR_NUMBERS), ("shop", SHOP_NUMBERS)
    return [f"{role}-{number}" for role, numbers in roles for number in numbers]


def connect_delayed_uplink(shop, index, one_way_ms, mbit, buffer_ms, niceness=0):
    subnet, near, far = f"172.{22 + index}.{shop}", f"wan{index}", f"s{shop}u{index}"
    ends = NAMESPACE_PATHS[f"shop-{shop}"], near, NAMESPACE_PATHS["net"], far
    parameters = map(str, (one_way_ms, mbit, buffer_ms))
    start_process("net", "nice", "-n", str(niceness), build_delay_line(), *ends, *parameters)
    wait_until(lambda: far in run_shell("net", "cat /proc/net/dev"), 5)
    run_shell("net", f"ip addr add {subnet}.254/24 dev {far}; ip link set {far} up txqueuelen 5000")
    run_shell(
        f"shop-{shop}",
        f"ip addr add {subnet}.2/24 dev {near}; ip link set {near} up txqueuelen 5000; "
        f"ip route add default via {subnet}.254 dev {near} metric {index + 1}",
    )


def connect_data_centre():
    connect_nodes("app", "eth0", SERVER_ADDRESS, "rt", "app0", "10.0.5.1")
    run_shell(
        "rt", "ip route add blackhole 10.128.0.0/9; sysctl -qw net.ipv4.fib_multipath_hash_policy=1"
    )
    for number in HUB_NUMBERS:
        subnet = f"172.20.{number}"
        connect_nodes(
            f"hub-{number}", "eth0", f"{subnet}.1", "net", f"hub{number}", f"{subnet}.254"
        )
    for number in CONNECTOR_NUMBERS:
        node, outside, inside = f"connector-{number}", f"172.21.{number}", f"10.0.{10 + number}"
        connect_nodes(node, "eth0", f"{outside}.1", "net", f"dc{number}", f"{outside}.254")
        connect_nodes(node, "app0", f"{inside}.2", "rt", f"dc{number}", f"{inside}.1", 99)
        run_shell(node, f"ip route del default metric 99; ip route add 10.0.0.0/16 via {inside}.1")
    route_to_connectors(CONNECTOR_NUMBERS)


def derive_gateway_id(public_key):
    return hashlib.sha256(b"nestgate id v1" + base64.b64decode(public_key)[:32]).digest()[:4]


def count_preferred_connectors():
    """Counts the connectors that come first in some shop's order, as `compute_rank` gives it."""
    policy = tomllib.loads(Path(RUN_DIRECTORY, "d/policy.toml").read_text())
    connectors = [derive_gateway_id(entry["key"]) for entry in policy["connector"]]

    def select_connector(shop):
        return max(connectors, key=lambda connector: hashlib.sha256(shop + connector).digest())

    shops = csv.DictReader(Path(RUN_DIRECTORY, "d/shops.csv").read_text().splitlines())
    return len({select_connector(derive_gateway_id(shop["key"])) for shop in shops})


def build_topology(
    shop_count=3,
    hub_count=3,
    connector_count=2,
    has_etcd=True,
    fiber_mbit=20,
    has_lte=True,
    has_delay=True,
    connector_workers=2,
    min_preferred_connectors=1,
):
    """Creates the nodes and the deployment's files, and starts the store.

    The keys are random, and are drawn until the shops prefer `min_preferred_connectors` connectors.
    """
    SHOP_NUMBERS[:] = range(1, shop_count + 1)
    HUB_NUMBERS[:] = range(1, hub_count + 1)
    CONNECTOR_NUMBERS[:] = range(1, connector_count + 1)
    for node in "net", "rt", "app", *list_gateways(), *(f"lan-{shop}" for shop in SHOP_NUMBERS):
        add_node(node)
    atexit.register(kill_children)
    connect_data_centre()
    links = [(10, fiber_mbit, 100), (30, 10, 800)][: 1 + has_lte]
    for shop in SHOP_NUMBERS:
        node, router_address = f"shop-{shop}", f"10.128.{shop - 1}.1"
        connect_nodes(f"lan-{shop}", "eth0", get_lan_address(shop), node, "lan0", router_address)
        for index, link in enumerate(links):
            if has_delay:
                connect_delayed_uplink(shop, index, *link, niceness=-15)
                continue
            subnet, near, far = f"172.{22 + index}.{shop}", f"wan{index}", f"s{shop}u{index}"
            connect_nodes(node, near, f"{subnet}.2", "net", far, f"{subnet}.254", index + 1)
    options = [f"--connectors {connector_count} --shops {shop_count} --service 10.0.0.0/16"]
    options += ["--lan lan0 --uplink fiber=wan0"] + ["--uplink lte=wan1"] * has_lte
    for address in (f"172.20.{number}.1" for number in HUB_NUMBERS):
        options += [f"--hub {address}:7000 --private-ip {address}"]
        options += [f"--etcd {address}:2379"] * has_etcd
    init_command = f"'{BINARY}' init d {' '.join(options)} 2>&1"
    run_shell("net", init_command)
    while min_preferred_connectors > 1 and count_preferred_connectors() < min_preferred_connectors:
        shutil.rmtree(Path(RUN_DIRECTORY, "d"))
        run_shell("net", init_command)
    for gateway in list_gateways():
        workers = f"workers = {connector_workers}\n" if gateway.startswith("connector") else ""
        flow_log = f'flow_log = "{RUN_DIRECTORY}/{gateway}.flow"\n'
        edit_config(gateway, "[gateway]\n", f"{workers}[gateway]\n{flow_log}")
    if has_etcd:
        for number in HUB_NUMBERS:
            launch_gateway(f"etcd-{number}", "--new-cluster")
        seconds = wait_until(lambda: run_operator_command("policy push policy.toml")[0] == 0, 40)
        assert seconds is not None, "set-up failed: no store"
        assert run_operator_command("shops import shops.csv")[0] == 0


def build_topology_with_uplinks(shop_uplinks, **options):
    """Each element of `shop_uplinks` is one shop's list of (kind, rtt_ms, mbit, is_metered)."""
    build_topology(shop_count=len(shop_uplinks), has_lte=False, has_delay=False, **options)
    for shop, uplinks in enumerate(shop_uplinks, 1):
        run_shell(f"shop-{shop}", "ip link del wan0")
        tables = ""
        for index, (kind, rtt_ms, mbit, is_metered) in enumerate(uplinks):
            connect_delayed_uplink(shop, index, rtt_ms / 2, mbit, 100 if kind == "fiber" else 800)
            tables += (
                f'[[uplink]]\nname = "wan{index}"\nkind = "{kind}"\ninterface = "wan{index}"\n'
                f"metered = {str(is_metered).lower()}\n\n"
            )
        config = Path(RUN_DIRECTORY, f"d/shop-{shop}/config.toml").read_text()
        old_tables = config[config.index("[[uplink]]") : config.index("[intercept]")]
        edit_config(f"shop-{shop}", old_tables, tables)


def route_to_connectors(numbers):
    """Routes the shops' addresses from the data centre to these connectors, with ECMP."""
    next_hops = " ".join(f"nexthop via 10.0.{10 + number}.2" for number in numbers)
    run_shell("rt", f"ip route replace 10.128.0.0/10 {next_hops}")


def drop_packets(*matches):
    """Drops the matching packets between the gateways. Returns a function that ends the fault."""
    table = f"fault{time.monotonic_ns()}"
    rules = "; ".join(f"add rule ip {table} forwarded {match} drop" for match in matches)
    chain = f"add chain ip {table} forwarded {{type filter hook forward priority 0;}}"
    run_shell("net", f"nft 'add table ip {table}; {chain}; {rules}'")
    return lambda: run_shell("net", f"nft delete table ip {table}")


def run_operator_command(arguments, node="net", timeout_s=40):
    """Returns the command's exit status and output. The status is -1 after a timeout."""
    with enter_namespace(node):
        process = subprocess.Popen(
            [BINARY, *arguments.split()],
            cwd=f"{RUN_DIRECTORY}/d",
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
    try:
        output = process.communicate(timeout=timeout_s)[0]
    except subprocess.TimeoutExpired:
        process.kill()
        process.wait()
        return -1, "timeout"
    return process.returncode, output.strip()


def launch_gateway(name, *options, wrapper=(), binary=BINARY):
    """Starts a gateway, or the store member `etcd-N`. It appends its output to `{name}.log`."""
    role, number = name.split("-")
    if role == "etcd":
        node, niceness, command = f"hub-{number}", 0, ["store", "run", f"d/etcd/member-{number}"]
    else:
        node, niceness, command = name, -10, [role, "--config", f"d/{name}/config.toml"]
    with enter_namespace(node), Path(RUN_DIRECTORY, f"{name}.log").open("a") as log:
        PROCESSES[name] = subprocess.Popen(
            [*wrapper, "nice", "-n", str(niceness), binary, *command, *options],
            cwd=RUN_DIRECTORY,
            stdout=log,
            stderr=log,
            process_group=0,
        )
    PROCESS_IDS[name] = PROCESSES[name].pid


def launch_cluster(echo_timeout_s=1, timeout_s=20, settling_time_s=2):
    """Starts all gateways and an echo server, and waits until each shop's LAN reaches it."""

    def wait_for_shop(shop):
        return wait_until(
            lambda: is_echoed(f"lan-{shop}", ECHO_ENDPOINT, timeout=echo_timeout_s), timeout_s
        )

    for gateway in list_gateways():
        launch_gateway(gateway)
    start_echo_server("app", ECHO_ENDPOINT)
    for shop in SHOP_NUMBERS:
        assert wait_for_shop(shop) is not None, "set-up failed: no tunnel"
    time.sleep(settling_time_s)


def launch_cluster_on_slow_links():
    launch_cluster(echo_timeout_s=4, timeout_s=40, settling_time_s=3)


def signal_gateway(name, signal_number):
    send_signal = os.killpg if name.startswith("etcd") else os.kill
    with contextlib.suppress(ProcessLookupError):
        send_signal(PROCESS_IDS[name], signal_number)


def kill_gateway(name):
    signal_gateway(name, signal.SIGKILL)
    with contextlib.suppress(OSError):
        os.waitpid(PROCESS_IDS[name], 0)


def upgrade_gateway(name):
    exit_status, output = run_operator_command(f"upgrade --config {name}/config.toml", name)
    if match := re.search(r"process (\d+) has taken", output):
        PROCESS_IDS[name] = int(match[1])
    return exit_status, output


def limit_cpu(name, quota_us, period_us=100_000):
    """Moves the gateway into a new cgroup (v1) with a CPU quota."""
    cgroup = Path(f"/sys/fs/cgroup/cpu/ngc-{os.getpid()}-{name}")

    def remove_cgroup():
        kill_gateway(name)
        wait_until(lambda: not (cgroup / "tasks").read_text(), 5)
        cgroup.rmdir()

    cgroup.mkdir()
    atexit.register(remove_cgroup)
    (cgroup / "cpu.cfs_period_us").write_text(str(period_us))
    (cgroup / "cpu.cfs_quota_us").write_text(str(quota_us))
    (cgroup / "cgroup.procs").write_text(str(PROCESS_IDS[name]))


def get_status(name):
    """Returns the gateway's status, or one without tunnels if it does not answer."""
    output = run_operator_command(f"status --json --config {name}/config.toml", name, 5)[1]
    try:
        return json.loads(output)[0]
    except (ValueError, LookupError):
        return {"workers": [{"tunnels": []}]}


def find_busiest_connector(shop):
    """Returns the number of the connector whose session has delivered the most bytes to `shop`."""

    def find_session():
        sessions = get_status(shop)["workers"][0]["sessions"]
        return max(sessions, key=lambda session: session["delivered_bytes"])

    # Bulk counts as delivered only at the session's next report.
    elapsed_s = wait_until(lambda: find_session()["delivered_bytes"], 5)
    assert elapsed_s is not None, f"set-up failed: {shop} has received no bytes"
    return int(find_session()["peer"].split("-")[1])


def get_active_hub(name):
    tunnels = get_status(name)["workers"][0]["tunnels"]
    return next((tunnel["peer"] for tunnel in tunnels if tunnel["active"]), None)


def list_hubs(shop):
    """Returns the hubs with which the shop has a tunnel, the active one first."""
    tunnels = get_status(f"shop-{shop}")["workers"][0]["tunnels"]
    return [tunnel["peer"] for tunnel in sorted(tunnels, key=lambda tunnel: not tunnel["active"])]


def get_memory_mb(name, field="RssAnon"):
    status = Path(f"/proc/{PROCESS_IDS[name]}/status").read_text()
    return round(int(re.search(rf"{field}:\s+(\d+)", status)[1]) / 1024, 1)


def get_published_metric(connector, prefix=""):
    """Returns the metric of the connector's first published route to `prefix`, or 0."""
    routes = run_shell(f"connector-{connector}", "ip route show table 28265")
    match = re.search(rf"{prefix}.*?metric (\d+)", routes)
    return int(match[1]) if match else 0


def find_preferred_connector(shop):
    """Returns the number of the connector that publishes the best route to the shop."""
    prefix = f"10.128.{shop - 1}.0/24 "
    metrics = {number: get_published_metric(number, prefix) for number in CONNECTOR_NUMBERS}
    assert all(metrics.values()), f"set-up failed: the published metrics are {metrics}"
    return min(metrics, key=metrics.get)


def start_transfers(write_interval_s=0):
    """Starts an endless bulk upload and download for each shop, in writes of 64 KiB.

    Returns a counter of the bytes that have arrived, by shop and by "up" or "down".
    """

    def write_forever(connection):
        while True:
            connection.sendall(bytes(1 << 16))
            time.sleep(write_interval_s)

    def read_forever(connection, key):
        while data := connection.recv(1 << 18):
            byte_counts[key] += len(data)

    byte_counts, endpoint = collections.Counter(), (SERVER_ADDRESS, 9100)
    with open_socket("app", socket.SOCK_STREAM, endpoint, timeout=10) as listener:
        listener.listen()
        for shop in SHOP_NUMBERS:
            client = open_socket(f"lan-{shop}", socket.SOCK_STREAM)
            client.connect(endpoint)
            for connection, direction in (listener.accept()[0], "up"), (client, "down"):
                start_socket_thread(read_forever, connection, (shop, direction))
                start_socket_thread(write_forever, connection)
    return byte_counts


def start_call(shop, end_time):
    """Starts a call. Returns a function that waits for its upstream and downstream records."""
    phone, server = (get_lan_address(shop), 16000 + shop), (SERVER_ADDRESS, 15000 + shop)
    start_time = time.time() + 0.3
    get_phone = fork_in_node(f"lan-{shop}", exchange_voice, phone, server, start_time, end_time)
    get_server = fork_in_node("app", exchange_voice, server, phone, start_time + 0.1, end_time)

    def get_records():
        ends = get_phone(), get_server()
        return [
            {
                "sent": sender["sent"],
                "refused": sender["refused"],
                "delivered": {number: age for number, _, age in receiver["received"]},
            }
            for sender, receiver in (ends, ends[::-1])
        ]

    return get_records
