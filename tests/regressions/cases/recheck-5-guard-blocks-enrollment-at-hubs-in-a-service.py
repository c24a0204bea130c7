"""A device can enroll with a new token while its guard is installed (SHOP-6, docs/shops.md).

Trigger: the hubs have private addresses inside a service's prefix, so `enroll` writes that prefix
into the configuration. The device's guard runs, as at every boot. It then gets a new token.
Expected: `enroll` succeeds, as the gateway itself reaches those hubs.
Failure: "no hub completed the enrollment", with "No route to host" for each.
CONTROL=1 gives the service a prefix without the hubs.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import build_topology, launch_gateway, run_operator_command


def enroll_device(directory):
    status, output = run_operator_command("shops token shop-1")
    assert status == 0, f"set-up failed: {output}"
    Path(RUN_DIRECTORY, "d/token").write_text(max(output.split(), key=len))
    options = "--token-file token --uplink fiber=wan0 --lan lan0"
    return run_operator_command(f"enroll {directory} {options}", "shop-1")


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
path, prefix = Path(RUN_DIRECTORY, "d/policy.toml"), f"172.{19 if IS_CONTROL else 20}.0.0/16"
path.write_text(path.read_text().replace('"10.0.0.0/16"', f'"10.0.0.0/16", "{prefix}"'))
status, output = run_operator_command("policy push policy.toml")
assert status == 0, f"set-up failed: {output}"
print(output)
for gateway in "hub-1", "hub-2", "connector-1":
    launch_gateway(gateway)
seconds = wait_until(lambda: enroll_device("first")[0] == 0, 30)
assert seconds is not None, "set-up failed: no first enrollment"
status, output = run_operator_command("guard --config first/config.toml", "shop-1")
assert status == 0, f"set-up failed: {output}"
status, output = enroll_device("second")
report_verdict(status == 0, f"status {status}, {output[:200]!r}")
