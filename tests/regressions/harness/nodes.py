"""Nodes, which are network namespaces, with their links and processes."""

import atexit
import contextlib
import ctypes
import os
import pickle
import random
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

from harness.case import RUN_DIRECTORY

NAMESPACE_PATHS = {}


def set_namespace(file):
    assert ctypes.CDLL(None).setns(file.fileno(), 0) == 0


@contextlib.contextmanager
def enter_namespace(node):
    """Moves the calling thread into `node`."""
    with (
        Path("/proc/thread-self/ns/net").open() as original,
        Path(NAMESPACE_PATHS[node]).open() as target,
    ):
        set_namespace(target)
        try:
            yield
        finally:
            set_namespace(original)


def run_shell(node, script):
    """Runs `script` in the run directory, and returns its standard output."""
    with enter_namespace(node):
        command = ["sh", "-ec", script]
        return subprocess.check_output(command, cwd=RUN_DIRECTORY, text=True)


def start_process(node, *command):
    """Starts `command` in the run directory. It appends its output to `{node}.log`."""
    with enter_namespace(node), Path(RUN_DIRECTORY, f"{node}.log").open("a") as log:
        process = subprocess.Popen(command, cwd=RUN_DIRECTORY, stdout=log, stderr=log)
    atexit.register(lambda: (process.kill(), process.wait()))
    return process


def fork_in_node(node, function, *arguments):
    """Calls `function` in a new process. Returns a function that waits for its result."""
    result_path = Path(tempfile.mkdtemp(dir=RUN_DIRECTORY), "result")
    process_id = os.fork()
    if process_id == 0:
        try:
            with Path(NAMESPACE_PATHS[node]).open() as namespace:
                set_namespace(namespace)
            random.seed()
            sys.setswitchinterval(0.001)
            result_path.write_bytes(pickle.dumps(function(*arguments)))
        except BaseException:
            traceback.print_exc()
        os._exit(0)

    def wait_for_result():
        os.waitpid(process_id, 0)
        return pickle.loads(result_path.read_bytes())

    return wait_for_result


def add_node(node):
    name = f"ngc-{os.getpid()}-{node}"
    subprocess.run(["ip", "netns", "add", name], check=True)
    atexit.register(subprocess.run, ["ip", "netns", "del", name])
    NAMESPACE_PATHS[node] = f"/run/netns/{name}"
    run_shell(
        node,
        "ip link set lo up; sysctl -qw net.ipv4.ip_forward=1 net.ipv4.conf.all.rp_filter=0 "
        "net.ipv4.conf.default.rp_filter=0 net.ipv6.conf.default.accept_dad=0",
    )


def connect_nodes(node, interface, address, router, router_interface, router_address, metric=1):
    """Connects `node` to its default `router` with a veth pair."""
    namespace = Path(NAMESPACE_PATHS[router]).name
    run_shell(
        node, f"ip link add {interface} type veth peer name {router_interface} netns {namespace}"
    )
    run_shell(
        router,
        f"ip addr add {router_address}/24 dev {router_interface}; "
        f"ip link set {router_interface} up",
    )
    run_shell(
        node,
        f"ip addr add {address}/24 dev {interface}; ip link set {interface} up; "
        f"ip route add default via {router_address} dev {interface} metric {metric}",
    )


def build_delay_line():
    """Compiles delay_line.c once, and returns the program's path."""
    program = Path(RUN_DIRECTORY, "delay_line")
    if not program.exists():
        source = Path(__file__).with_name("delay_line.c")
        subprocess.run(["cc", "-O2", "-o", program, source], check=True)
    return str(program)


def set_node_cut(node, is_cut=True):
    """Drops all IPv4 packets of eth0, or of the interface that `is_cut` names. False ends that."""
    if not is_cut:
        run_shell(node, "nft delete table ip cut")
        return
    interface = is_cut if isinstance(is_cut, str) else "eth0"
    run_shell(
        node,
        "nft 'add table ip cut; add chain ip cut i {type filter hook prerouting priority -400;}; "
        "add chain ip cut o {type filter hook postrouting priority 400;}; "
        f"add rule ip cut i iifname {interface} drop; add rule ip cut o oifname {interface} drop'",
    )


def is_alive(process_id):
    try:
        return Path(f"/proc/{process_id}/stat").read_text().rsplit(")")[1].split()[0] != "Z"
    except OSError:
        return False
