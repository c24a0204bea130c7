"""A topology under `nestgate lab up`, and programs that run in it. The tests use it too."""

import json
import os
import signal
import subprocess
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Self

TIMEOUT_S = 120


def wait_until(condition: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline, f"timeout after {TIMEOUT_S} s: {description}"
        time.sleep(0.05)


@dataclass
class Program:
    """A process in a node of the lab. Its output goes to files."""

    process: subprocess.Popen[bytes]
    stdout_path: Path
    stderr_path: Path

    def is_running(self) -> bool:
        return self.process.poll() is None

    def read_output(self) -> str:
        return self.stdout_path.read_text()

    def wait_for_output(self, text: str) -> None:
        def has_output() -> bool:
            return text in self.read_output() + self.stderr_path.read_text()

        wait_until(has_output, f"{self.process.args!r} did not print {text!r}")

    def wait_for_success(self) -> str:
        """Returns the standard output after an exit with status 0."""
        status = self.process.wait(TIMEOUT_S)
        output = self.read_output()
        assert status == 0, (
            f"{self.process.args!r}\n{output[-2000:]}\n{self.stderr_path.read_text()}"
        )
        return output


class Lab:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary.resolve()
        self.name = f"python-{os.getpid()}"
        self.directory = directory
        self.programs: list[Program] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop_topology()

    def run_subcommand(self, subcommand: str, *arguments: str) -> str:
        command = [str(self.binary), "lab", subcommand, "--name", self.name, *arguments]
        return subprocess.check_output(command, text=True, timeout=TIMEOUT_S)

    def start_topology(self, scenario_path: Path, *options: object) -> None:
        self.run_subcommand("up", str(scenario_path), *map(str, options))
        description = json.loads(self.run_subcommand("nodes", "--json"))
        self.application_address = description["application_address"]
        self.class_ports = description["class_ports"]
        self.nodes = {node["name"]: node for node in description["nodes"]}

    def stop_topology(self) -> None:
        for program in self.programs:
            program.process.kill()
            program.process.wait()
        self.run_subcommand("down")

    def start_program(self, node: str, *command: object) -> Program:
        stem = self.directory / f"program-{len(self.programs)}"
        stdout_path, stderr_path = stem.with_suffix(".stdout"), stem.with_suffix(".stderr")
        with stdout_path.open("w") as stdout, stderr_path.open("w") as stderr:
            process = subprocess.Popen(
                [
                    str(self.binary),
                    "lab",
                    "exec",
                    "--name",
                    self.name,
                    node,
                    "--",
                    *map(str, command),
                ],
                cwd=self.directory,
                stdin=subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
            )
        self.programs.append(Program(process, stdout_path, stderr_path))
        return self.programs[-1]

    def run_program(self, node: str, *command: object) -> str:
        return self.start_program(node, *command).wait_for_success()

    def start_server(self, port: int, *command: object, node: str = "connector-0") -> Program:
        """Starts a program, and waits until it listens on the TCP or UDP `port`."""
        server = self.start_program(node, *command)

        def is_listening() -> str:
            assert server.is_running(), f"{command} exited: {server.stderr_path.read_text()}"
            return self.run_subcommand("exec", node, "--", "ss", "-Hlntu", f"sport = :{port}")

        wait_until(is_listening, f"{command} does not listen on port {port}")
        return server

    def block_udp(self, shop: str) -> None:
        """Drops the UDP that `shop` sends on its uplinks, with the nftables table `mall`."""
        rule = 'type filter hook postrouting priority 0; oifname "wan*" meta l4proto udp drop;'
        self.run_program(shop, "nft", f"table inet mall {{ chain out {{ {rule} }}; }}")

    def kill_busiest_hub(self) -> None:
        """Sends SIGKILL to the hub whose interfaces have received the most bytes."""

        def get_received_bytes(pid: int) -> int:
            interface_rows = Path(f"/proc/{pid}/net/dev").read_text().splitlines()[2:]
            return sum(int(row.split(":")[1].split()[0]) for row in interface_rows)

        pids = [node["pid"] for name, node in self.nodes.items() if name.startswith("hub-")]
        os.kill(max(pids, key=get_received_bytes), signal.SIGKILL)


def write_quic_certificate(directory: Path) -> None:
    """Writes the files that tests/applications/quic_digest.py reads by default."""
    command = (
        "openssl req -x509 -newkey ed25519 -nodes -subj /CN=digest.test"
        " -addext subjectAltName=DNS:digest.test -addext basicConstraints=critical,CA:FALSE"
        " -keyout server.key -out server.pem"
    )
    subprocess.run(command.split(), cwd=directory, check=True, capture_output=True)
