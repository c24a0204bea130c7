"""A hub's etcd credentials can write only acknowledgements and enrollments.

Trigger: a client with the files of hub-1 sends a put inside a nested transaction.
Expected: it is refused, like the same put in a plain transaction, also without the login.
Failure: etcd checks no permission inside the nested one, and the value of state/policy is
replaced.
CONTROL=1 sends the plain transaction.
"""

import base64
import json
import ssl
import subprocess
import urllib.error
import urllib.request
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, enter_namespace, start_process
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


def call_etcd(method, request, token=None):
    """Sends `request` with the certificate of hub-1, and returns the response or the error."""
    context = ssl.create_default_context(cafile=f"{HUB_DIRECTORY}/etcd-ca.pem")
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    context.load_cert_chain(f"{HUB_DIRECTORY}/etcd.pem", f"{HUB_DIRECTORY}/etcd.key")
    opener = urllib.request.build_opener(
        urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
    )
    message = urllib.request.Request(
        f"https://127.0.0.1:2379/v3/{method}",
        json.dumps(request).encode(),
        {"Authorization": token} if token else {},
    )
    with enter_namespace("host"):
        try:
            return json.load(opener.open(message, timeout=10))
        except urllib.error.HTTPError as error:
            return json.load(error)


HUB_DIRECTORY = f"{RUN_DIRECTORY}/d/hub-1"
POLICY_KEY = base64.b64encode(b"/nestgate/state/policy").decode()

add_node("host")
run_setup("init d --etcd 127.0.0.1:2379", ".")
start_process("host", BINARY, "store", "run", "d/etcd/member-1", "--new-cluster")
assert wait_until(lambda: run_nestgate("shops list")[0] == 0, 30) is not None, "set-up failed"
run_setup("policy push policy.toml")
with Path(f"{HUB_DIRECTORY}/etcd.login").open() as file:
    name, password = file.read().strip().split(":")
token = call_etcd("auth/authenticate", {"name": name, "password": password})["token"]
first_value = call_etcd("kv/range", {"key": POLICY_KEY}, token)["kvs"][0]["value"]
run_setup("policy push policy.toml")

request = {"success": [{"request_put": {"key": POLICY_KEY, "value": first_value}}]}
nested = [{"success": [{"request_txn": request}]}, {"success": [{"requestTxn": request}]}]
calls = [("kv/txn", it) for it in [request] + ([] if IS_CONTROL else nested)] + [
    ("kv/put", {"key": POLICY_KEY, "value": first_value}),
    ("kv/deleterange", {"key": POLICY_KEY}),
    ("cluster/member/add", {"peerURLs": ["https://127.0.0.1:1"], "isLearner": True}),
    ("auth/disable", {}),
]
accepted = [it for it, body in calls if "permission denied" not in str(call_etcd(it, body, token))]
# Without the login, the certificate alone must permit nothing.
calls.append(("kv/range", {"key": POLICY_KEY}))
accepted += [f"{it} without a login" for it, body in calls if "header" in call_etcd(it, body)]
status, output = run_nestgate("policy status")
report_verdict(
    not accepted and status == 0 and "current version: 2" in output,
    f"accepted: {accepted}; `policy status` says {output.splitlines()[0][:70]!r}",
)
