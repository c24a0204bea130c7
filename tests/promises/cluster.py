"""Injects faults into a running lab and pushes policies, with the commands of an operator."""

import json
import os
import random
import re
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from conftest import NESTGATE
from lab_topology import wait_until
from promise_common import PROBE_PORTS

ETHERNET_HEADER_BYTES = 14
UNDO_ACTIONS = {"pause": "resume", "cut": "heal"}
DENY_FIBER_RULE = """
[[link_rule]]
classes = ["voice"]
deny = ["fiber"]
"""
# A throttled gateway runs for this long between stops, which leaves it about 2% of a core.
THROTTLED_RUN_S = 0.001
THROTTLED_STOP_RANGE_S = (0.02, 0.1)


@contextmanager
def repeat_in_background(action, interval_s):
    is_stopped = threading.Event()

    def repeat_action():
        while not is_stopped.wait(interval_s):
            action()

    with ThreadPoolExecutor() as pool:
        task = pool.submit(repeat_action)
        try:
            yield
        finally:
            is_stopped.set()
        task.result()


class Cluster:
    """Logs what it does to `events`. Each fault is a context manager, and ends with its block."""

    def __init__(self, lab):
        self.lab = lab
        self.events = []
        self.shops, self.hubs, self.connectors = (
            [name for name in lab.nodes if name.startswith(role)]
            for role in ["shop", "hub", "connector"]
        )
        self.gateways = self.shops + self.hubs + self.connectors
        description = json.loads(lab.run_subcommand("nodes", "--json"))
        self.operator_config = Path(description["operator_config"])
        self.directory = self.operator_config.parent
        # The lab's files are on a private mount.
        self.mount_root = Path(f"/proc/{description['pid']}/root")
        self.first_policy = self.run_operator_command("policy", "show")
        self.is_fiber_denied = False

    def log_event(self, event, **fields):
        self.events.append({"event": event, "time": time.time(), **fields})

    def run_command(self, node, *command):
        return self.lab.run_subcommand("exec", node, "--", *map(str, command))

    def run_operator_command(self, *arguments, node="connector-0"):
        return self.run_command(node, NESTGATE, *arguments, "--config", self.operator_config)

    def run_gateway_command(self, node, *arguments):
        config = self.lab.nodes[node]["config"]
        return self.run_command(node, NESTGATE, *arguments, "--config", config)

    def read_file(self, path):
        return (self.mount_root / path.relative_to("/")).read_text()

    def read_flow_log(self, node):
        text = self.read_file(self.directory / node / "flows.jsonl")
        return [json.loads(line) for line in text.split("\n")[:-1]]

    def get_status(self, node):
        return json.loads(self.run_gateway_command(node, "status", "--json"))[0]["workers"][0]

    def list_hubs(self, shop):
        """Returns the shop's active hub, then its standby."""
        tunnels = sorted(self.get_status(shop)["tunnels"], key=lambda tunnel: not tunnel["active"])
        return [tunnel["peer"] for tunnel in tunnels]

    def uses_only_tcp(self, shop):
        paths = [path for tunnel in self.get_status(shop)["tunnels"] for path in tunnel["paths"]]
        return all((path["transport"], path["state"]) == ("tcp", "up") for path in paths)

    def find_connector(self, shop):
        return max(self.get_status(shop)["sessions"], key=lambda s: s["flow_count"])["peer"]

    def list_pids(self):
        nodes = json.loads(self.lab.run_subcommand("nodes", "--json"))["nodes"]
        return {node["name"]: node["pid"] for node in nodes if node["pid"]}

    def list_uplink_bytes(self, shop):
        """Returns the IP bytes down and up, from the kernel's interface counters."""
        lines = self.run_command(shop, "cat", "/proc/net/dev").splitlines()
        rows = [list(map(int, line.split(":")[1].split())) for line in lines if "wan" in line]
        return [sum(row[i] - ETHERNET_HEADER_BYTES * row[i + 1] for row in rows) for i in [0, 8]]

    def sample_resources(self):
        for node, pid in self.list_pids().items():
            try:
                status = Path(f"/proc/{pid}/status").read_text()
                descriptor_count = len(list(Path(f"/proc/{pid}/fd").iterdir()))
            except (FileNotFoundError, ProcessLookupError):
                continue
            if match := re.search(r"RssAnon:\s*(\d+)", status):
                memory_mb = int(match[1]) / 1000
                self.log_event(
                    "resources", node=node, memory_mb=memory_mb, descriptor_count=descriptor_count
                )

    def push_policy(self, port, *options, node="connector-0"):
        """Pushes a policy that permits the probe `port`. A failed push may have been committed."""
        ports = f'ports = ["10000-{PROBE_PORTS.start - 1}", {port}]'
        path = self.lab.directory / f"policy-{port}.toml"
        denies_fiber = self.is_fiber_denied
        policy = self.first_policy.replace("[[service]]", f"[[service]]\n{ports}")
        path.write_text(policy + DENY_FIBER_RULE if denies_fiber else policy)
        start = time.time()
        try:
            output = self.run_operator_command("policy", "push", path, *options, node=node)
            version = int(re.search(r"pushed version (\d+)", output)[1])
        except subprocess.CalledProcessError:
            version = None
        self.log_event("push", start=start, port=port, version=version, denies_fiber=denies_fiber)
        return version

    def wait_for_policy(self):
        status = self.run_operator_command("policy", "status", "--wait", "100s", "--json")
        self.log_event("policy_status", **json.loads(status))

    def save_disks(self):
        """Saves what the `old` disks and `restore_store` go back to."""
        for node in self.gateways:
            is_hub = node in self.hubs
            if is_hub:
                self.apply_action("pause", node)
            for path in self.list_disk_paths(node):
                self.run_command(node, "cp", "-a", path, f"{path}.old")
            if is_hub:
                self.apply_action("resume", node)
        self.run_store_command("backup", self.hubs[0])

    def list_disk_paths(self, node):
        paths = [self.directory / node / "state"]
        return [*paths, self.get_member_path(node) / "data"] if node in self.hubs else paths

    def get_member_path(self, hub):
        return self.directory / f"etcd/member-{self.hubs.index(hub) + 1}"

    def run_store_command(self, command, hub):
        snapshot_path = self.directory / "snapshot.db"
        self.run_command(hub, NESTGATE, "store", command, self.get_member_path(hub), snapshot_path)

    def apply_action(self, action, *nodes):
        for node in nodes:
            self.lab.run_subcommand("fault", action, node)

    @contextmanager
    def log_interval(self, event, **fields):
        start = time.time()
        yield
        self.log_event(event, start=start, **fields)

    @contextmanager
    def suspend_nodes(self, action, *nodes):
        """Applies the `action` "pause" or "cut". A hub's etcd member shares its fault."""
        with self.log_interval("fault", kind=action, nodes=nodes):
            self.apply_action(action, *nodes)
            yield
            self.apply_action(UNDO_ACTIONS[action], *nodes)

    @contextmanager
    def kill_node(self, node, disk):
        """Restarts the gateway, and a hub's etcd member, with a "kept", "old" or "empty" `disk`."""
        with self.log_interval("fault", kind="kill", nodes=[node], disk=disk):
            self.apply_action("kill", node)
            self.replace_disk(node, disk)
            yield
            self.apply_action("restart", node)
            self.wait_for_gateway(node)

    @contextmanager
    def throttle_node(self, node):
        """Leaves the gateway too little CPU time for its traffic, as a CPU quota would."""
        pid = self.list_pids()[node]

        def stop_briefly():
            os.kill(pid, signal.SIGSTOP)
            time.sleep(random.uniform(*THROTTLED_STOP_RANGE_S))
            os.kill(pid, signal.SIGCONT)

        with (
            self.log_interval("fault", kind="throttle", nodes=[node]),
            repeat_in_background(stop_briefly, THROTTLED_RUN_S),
        ):
            yield

    @contextmanager
    def deny_fiber_to_voice(self):
        """Adds a link rule to the pushes. The block starts when the first shop has applied it."""
        first_index = len(self.events)

        def is_applied():
            pushes = (event for event in self.events[first_index:] if event.get("denies_fiber"))
            versions = [push["version"] for push in pushes if push["version"]]
            # The first may have been concurrent with a push that lacks the rule.
            return versions[1:] and self.get_status(self.shops[0])["policy_version"] >= versions[1]

        with self.log_interval("fault", kind="deny", nodes=[]):
            self.is_fiber_denied = True
            wait_until(is_applied, f"{self.shops[0]} did not apply the link rule")
            yield
            self.is_fiber_denied = False

    @contextmanager
    def upgrade_node(self, node):
        pid = self.list_pids()[node]
        with self.log_interval("fault", kind="upgrade", nodes=[node]):
            self.apply_action("upgrade", node)
            wait_until(lambda: self.list_pids()[node] != pid, f"{node} has no new process")
            self.wait_for_gateway(node)
        yield

    @contextmanager
    def drain_hub(self, hub):
        with self.log_interval("fault", kind="drain", nodes=[hub]):
            self.run_gateway_command(hub, "drain")
            yield
            self.apply_action("restart", hub)
            self.wait_for_gateway(hub)

    @contextmanager
    def restore_store(self):
        """Kills every hub, and restores etcd and their disks from the backup. The block runs while
        the restored store awaits its push."""
        with self.log_interval("fault", kind="restore", nodes=self.hubs):
            self.apply_action("kill", *self.hubs)
            for hub in self.hubs:
                self.replace_disk(hub, "old")
                self.run_command(hub, "rm", "-r", self.get_member_path(hub) / "data")
                self.run_store_command("restore", hub)
            self.apply_action("restart", *self.hubs)
            self.wait_for_store()
            yield
            # The margin covers pushes whose outcome is unknown.
            highest_version = max(event.get("version") or 0 for event in self.events) + 10

            def push_after_restore():
                return self.push_policy(PROBE_PORTS[1], "--after-restore", highest_version)

            wait_until(push_after_restore, "the restored store refuses the push")
            for hub in self.hubs:
                self.wait_for_gateway(hub)

    def replace_disk(self, node, disk):
        for path in self.list_disk_paths(node) if disk != "kept" else []:
            self.run_command(node, "find", path, "-mindepth", "1", "-delete")
            if disk == "old":
                self.run_command(node, "cp", "-aT", f"{path}.old", path)

    def wait_for_gateway(self, node):
        def has_policy():
            try:
                return self.get_status(node)["policy_version"]
            except subprocess.CalledProcessError:
                return False

        wait_until(has_policy, f"{node} applied no policy after its restart")

    def wait_for_store(self):
        """Waits until every etcd member votes and answers a linearizable read."""
        credentials = self.directory / "etcd/client"
        addresses = [f"https://{self.lab.nodes[hub]['addresses'][1]}:2379" for hub in self.hubs]
        command = ["etcdctl", "endpoint", "health", "--command-timeout=1s", "--dial-timeout=1s"]
        command += ["--endpoints", ",".join(addresses), "--cacert", credentials / "etcd-ca.pem"]
        command += ["--cert", credentials / "etcd.pem", "--key", credentials / "etcd.key"]
        command += ["--user", self.read_file(credentials / "etcd.login").strip()]

        def is_healthy():
            return self.lab.start_program(self.connectors[0], *command).process.wait() == 0

        wait_until(is_healthy, "an etcd member did not rejoin")
