"""A status token does not cross the network in clear, also if it is from release 0.1.0.

Trigger: the deployment has a token without the prefix `ngtls1-`. The operator asks a hub of this
build, and then one of the latest release. A scraper asks the first one without TLS.
Expected: every request is answered, and the operator's first one does not show the token.
Failure: it does.
CONTROL=1 gives the token the prefix, and asks only with the operator's command.
"""

import contextlib
import os
import socket
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, enter_namespace, run_shell, start_process
from harness.segmented_shop import ETH_P_ALL
from harness.single_host import run_on_host
from harness.sockets import open_socket

TOKEN = "ngtls1-" * IS_CONTROL + "0123456789abcdefghijklmnopqrstuv"
ADDRESS = ("127.0.0.1", 9464)
COMMAND = f"status --remote {ADDRESS[0]}:{ADDRESS[1]} --token-file d/metrics.token"


@contextlib.contextmanager
def run_hub(binary):
    """Runs the hub of a new deployment of that release."""
    run_shell("host", f"rm -rf d; '{binary}' init d 2>&1")
    config = Path(RUN_DIRECTORY, "d/hub-1/config.toml")
    lines = [it for it in config.read_text().splitlines() if not it.startswith("metrics_")]
    settings = (
        f'metrics_address = "{ADDRESS[0]}:{ADDRESS[1]}"\nmetrics_token_file = "../metrics.token"'
    )
    config.write_text("\n".join(lines).replace("[gateway]", f"[gateway]\n{settings}"))
    run_shell("host", f"umask 077; echo {TOKEN} > d/metrics.token")
    hub = start_process("host", binary, "hub", "--config", str(config))
    yield
    hub.kill()
    hub.wait()


def is_answered():
    return wait_until(lambda: run_on_host(COMMAND, ".")[0] == 0, 10) is not None


def is_scraped():
    with open_socket("host", socket.SOCK_STREAM, timeout=5) as client:
        client.connect(ADDRESS)
        client.send(f"GET /metrics HTTP/1.1\r\nAuthorization: Bearer {TOKEN}\r\n\r\n".encode())
        return client.recv(100).startswith(b"HTTP/1.1 200")


add_node("host")
faults = []
with run_hub(BINARY):
    assert is_answered(), "set-up failed: no status"
    with enter_namespace("host"):
        capture = socket.socket(socket.AF_PACKET, socket.SOCK_RAW, socket.htons(ETH_P_ALL))
    capture.setblocking(False)
    assert is_answered(), "set-up failed: no status"
    packets = []
    with contextlib.suppress(BlockingIOError):
        while True:
            packets.append(capture.recv(65536))
    assert packets, "set-up failed: no capture"
    faults += ["the token is in clear"] * any(TOKEN.encode() in it for it in packets)
    faults += ["the scraper is refused"] * (not IS_CONTROL and not is_scraped())
if not IS_CONTROL:
    with run_hub(os.environ["LATEST_RELEASE_BINARY"]):
        faults += ["no status from the latest release"] * (not is_answered())
report_verdict(not faults, "; ".join(faults) or "the token is encrypted, and every hub answers")
