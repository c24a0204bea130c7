"""A deployment on the loopback interface of the node `host`, for the operator's commands."""

import subprocess

from harness.case import BINARY, RUN_DIRECTORY, wait_until
from harness.nodes import enter_namespace, start_process
from harness.sockets import is_echoed


def run_on_host(arguments, directory="d"):
    """Runs a command in `directory`, prints its result, and returns its exit status and output."""
    with enter_namespace("host"):
        result = subprocess.run(
            [BINARY, *arguments.split()],
            cwd=f"{RUN_DIRECTORY}/{directory}",
            timeout=90,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
        )
    output = result.stdout.strip()
    print(f"{directory}$ nestgate {arguments}: status {result.returncode}: {output[:200]!r}")
    return result.returncode, output


def run_setup(arguments, directory="d"):
    exit_status, output = run_on_host(arguments, directory)
    assert exit_status == 0, f"set-up failed: {output}"
    return output


def start_members(*options):
    """Starts the three etcd members, and waits until the store answers."""
    members = [
        start_process("host", BINARY, "store", "run", f"d/etcd/member-{number}", *options)
        for number in (1, 2, 3)
    ]
    seconds = wait_until(lambda: run_on_host("shops list")[0] == 0, 40)
    assert seconds is not None, "set-up failed: no store"
    return members


def start_on_host(gateway):
    role = gateway.split("-")[0]
    return start_process("host", BINARY, role, "--config", f"d/{gateway}/config.toml")


def is_shop_served():
    """Whether a connection through the example forward of shop-1 reaches the server."""
    return is_echoed("host", ("127.0.0.1", 8081))
