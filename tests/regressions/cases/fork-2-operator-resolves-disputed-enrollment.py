"""A disputed shop admits no device until the operator decides, and then the chosen one (SHOP-7).

Trigger: as in runbook-2, but all gateways run when the operator resolves the dispute.
Expected: the shop is listed as disputed with the new device's key, and neither device is served.
After `--accept` the new device is served, and the second token is refused.
CONTROL=1 uses `--reject`, after which the old device is served.
"""

import json
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell, start_process
from harness.single_host import is_shop_served, run_on_host, run_setup, start_on_host
from harness.sockets import is_echoed, start_echo_server


def get_shop():
    return json.loads(run_setup("shops list --json").splitlines()[-1])[0]


def issue_token():
    Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token shop-1").splitlines()[-1])


def list_served_devices():
    results = {"old": is_shop_served(), "new": is_echoed("host", ("127.0.0.1", 8082))}
    return [name for name, is_served in results.items() if is_served]


add_node("host")
run_setup("init d", ".")
start_echo_server("host", ("127.0.0.1", 8080))
issue_token()
# Links keep the files' identities, as a snapshot of the file system does.
run_shell("host", "cp -al d/store snapshot")
hub, copy_path = start_on_host("hub-1"), Path(RUN_DIRECTORY, "d/hub-1/state/inventory.signed")
assert wait_until(copy_path.exists, 20) is not None, "set-up failed: the hub has no copy"
first_copy = copy_path.read_bytes()
run_setup("enroll device --token-file token --forward tcp/127.0.0.1:8082=127.0.0.1:8080")
seconds = wait_until(lambda: copy_path.read_bytes() != first_copy, 20)
assert seconds is not None, "set-up failed: the hub has not saved the enrollment"
hub.kill()
hub.wait()

run_shell("host", "rm -r d/store; mv snapshot d/store")
issue_token()
start_on_host("hub-1")
wait_until(lambda: get_shop()["state"] == "disputed", 20)
shop = get_shop()
for name in "hub-2", "connector-1", "shop-1":
    start_on_host(name)
start_process("host", BINARY, "shop", "--config", "d/device/config.toml")
is_suspended = shop["state"] == "disputed" and wait_until(list_served_devices, 6) is None
is_suspended &= "denied:" in run_on_host("explain --shop shop-1 --to 127.0.0.1:8080")[1]

run_setup(f"shops resolve shop-1 {'--reject' if IS_CONTROL else '--accept'}")
wait_until(list_served_devices, 60)
served = list_served_devices()
has_disputed_key = get_shop()["key"] == shop["disputed_key"]
is_token_valid = run_on_host("enroll third --token-file token")[0] == 0
report_verdict(
    is_suspended
    and (served, has_disputed_key, is_token_valid)
    == ((["old"], False, True) if IS_CONTROL else (["new"], True, False)),
    f"suspended: {is_suspended}; served afterwards: {served}; the shop has the disputed key: "
    f"{has_disputed_key}; the second token works: {is_token_valid}",
)
