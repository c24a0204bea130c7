"""A fork that release 0.2.1 has merged opens whole, and both releases follow each other's commits.

Trigger: under 0.2.1, a rollback loses an import and a revocation, and a second operator imports
another shop. Only the disk of hub-1 still has the lost branch when it starts with this release. An
operator of each release then changes the inventory, while a hub and the connector of 0.2.1 run.
Expected: operators of both releases see all changes, and the last revocation cuts the shop off.
CONTROL=1 leaves out the rollback.
"""

import json
import os
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell, start_process
from harness.single_host import is_shop_served, start_on_host
from harness.sockets import start_echo_server

OLD_BINARY = os.environ["LATEST_RELEASE_BINARY"]
COPY_PATH = Path(RUN_DIRECTORY, "d/hub-1/state/inventory.signed")


def import_shop(binary, operator, name, index):
    Path(RUN_DIRECTORY, operator, "new.csv").write_text(
        f"name,prefixes\n{name},10.1.{index}.0/24\n"
    )
    run_shell("host", f"cd {operator}; {binary} shops import new.csv")


def list_states(binary):
    """The shops, as an operator without copies sees them."""
    run_shell(
        "host", "rm -rf reader; mkdir reader; cp d/operator.toml reader; ln -s ../d/store reader"
    )
    run_shell("host", f"cd reader; {binary} shops list --json > shops.json")
    shops = json.loads(Path(RUN_DIRECTORY, "reader/shops.json").read_text())
    return {shop["name"]: shop["state"] for shop in shops}


def start_old_gateway(name):
    role = name.split("-")[0]
    return start_process("host", OLD_BINARY, role, "--config", f"d/{name}/config.toml")


def update_copy_of_first_hub(name):
    hub = start_old_gateway("hub-1")
    seconds = wait_until(lambda: COPY_PATH.exists() and name in COPY_PATH.read_bytes(), 20)
    assert seconds is not None, "set-up failed: hub-1 has no copy"
    hub.kill()
    hub.wait()


add_node("host")
run_shell("host", f"{OLD_BINARY} init d")
start_echo_server("host", ("127.0.0.1", 8080))
import_shop(OLD_BINARY, "d", "stolen", 0)
run_shell(
    "host",
    "mkdir second; cp -a d/*.* second; ln -s ../d/store second; "
    # A link keeps the file's identity, as a snapshot of the file system does.
    "ln d/store/state/inventory snapshot",
)
import_shop(OLD_BINARY, "d", "lost", 1)
run_shell("host", f"cd d; {OLD_BINARY} shops revoke stolen; rm inventory.signed")
update_copy_of_first_hub(b"lost")
if not IS_CONTROL:
    run_shell("host", "mv snapshot d/store/state/inventory")
import_shop(OLD_BINARY, "second", "forked", 2)
update_copy_of_first_hub(b"forked")
run_shell("host", "rm -f d/store/acknowledgements/newest-inventory")

start_on_host("hub-1")
for name in "hub-2", "connector-1", "shop-1":
    start_old_gateway(name)
expected = {"shop-1": "enrolled", "stolen": "revoked", "lost": "pending", "forked": "pending"}
wait_until(lambda: list_states(BINARY) == list_states(OLD_BINARY) == expected, 20)
results = [list_states(BINARY) == list_states(OLD_BINARY) == expected]
for index, binary in (3, BINARY), (4, OLD_BINARY):
    import_shop(binary, "second", f"added-{index}", index)
    expected[f"added-{index}"] = "pending"
    results.append(list_states(BINARY) == list_states(OLD_BINARY) == expected)
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"
run_shell("host", f"cd d; {BINARY} shops revoke shop-1")
is_cut_off = wait_until(lambda: not is_shop_served(), 20) is not None
report_verdict(
    all(results) and is_cut_off,
    f"both releases see all changes: {results}; the revoked shop is cut off: {is_cut_off}",
)
