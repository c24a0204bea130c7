"""An existing etcd cluster keeps its role-based authentication off.

Trigger: `init --etcd` names an existing cluster, and the operator replaces the three documented
files (etcd-ca.pem, etcd.pem, etcd.key) with that cluster's. The operator then pushes a policy.
Expected: the push succeeds or is refused, and the cluster's other client can still read and
write.
Failure: the push turns on authentication for the whole cluster, with a root password of its
own.
CONTROL=1 also deletes etcd.login, which no document asks for.
"""

import shutil
import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, enter_namespace, run_shell, start_process
from harness.single_host import run_setup


def run_nestgate(arguments, directory="d"):
    """Runs a command in `directory`, and returns its exit status and output."""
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
    print(f"$ nestgate {arguments}: status {result.returncode}: {output[:400]!r}")
    return result.returncode, output


def create_certificate(name, subject):
    run_shell(
        "host",
        "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 2 "
        f"-keyout {name}.key -out {name}.pem -subj {subject} "
        + (
            ""
            if name == "ca"
            else (
                "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE "
                "-addext subjectAltName=IP:127.0.0.1"
            )
        )
        + " 2>/dev/null",
    )


def can_other_client_write():
    with enter_namespace("host"):
        result = subprocess.run(
            [
                "etcdctl",
                "--endpoints",
                URL,
                "--cacert",
                "ca.pem",
                "--cert",
                "other.pem",
                "--key",
                "other.key",
                "put",
                "/other/key",
                "value",
            ],
            cwd=RUN_DIRECTORY,
            capture_output=True,
            text=True,
        )
    print("the other client:", (result.stdout + result.stderr).strip().splitlines()[-1])
    return result.returncode == 0


URL = "https://127.0.0.1:2379"

add_node("host")
for name in "ca", "server", "other", "nestgate":
    create_certificate(name, f"/CN={name}")
start_process(
    "host",
    "etcd",
    "--data-dir",
    "external",
    "--listen-client-urls",
    URL,
    "--advertise-client-urls",
    URL,
    "--client-cert-auth",
    "--trusted-ca-file",
    "ca.pem",
    "--cert-file",
    "server.pem",
    "--key-file",
    "server.key",
    "--auto-compaction-mode=periodic",
    "--auto-compaction-retention=15s",
)
assert wait_until(can_other_client_write, 20) is not None, "set-up failed: no etcd"

run_setup("init d --etcd 127.0.0.1:2379", ".")
for source, target in (
    ("ca.pem", "etcd-ca.pem"),
    ("nestgate.pem", "etcd.pem"),
    ("nestgate.key", "etcd.key"),
):
    shutil.copy(f"{RUN_DIRECTORY}/{source}", f"{RUN_DIRECTORY}/d/etcd/client/{target}")
if IS_CONTROL:
    Path(f"{RUN_DIRECTORY}/d/etcd/client/etcd.login").unlink()
status, _ = run_nestgate("policy push policy.toml")
can_write = can_other_client_write()
report_verdict(
    can_write, f"push status {status}; the cluster's other client can write: {can_write}"
)
