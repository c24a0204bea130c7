"""A shop that `nestgate enroll` wrote must work under the packaged unit.

Trigger: enroll a device as in docs/shops.md, copy its directory to /etc/nestgate/shop as in
docs/installation.md, and start nestgate@shop. CONTROL=1 also creates the directory `state`, as
`nestgate init` does.
Expected: the shop stores the policy and acknowledges it.
Failure: the unit's ReadWritePaths=-/etc/nestgate/shop/state skips the missing directory, so the
shop cannot create it. It never stores or acknowledges a policy. Needs systemd_hosts.py.
"""

from harness.case import BINARY, IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.single_shop import build_single_shop, start_single_shop, wait_until_connected
from harness.systemd_hosts import COMMON_DIRECTORY, Host, prepare_root_and_package

build_single_shop()
prepare_root_and_package()
run_shell(
    "hub",
    f"mv d/shop-1 replaced-device; cd d; '{BINARY}' shops token shop-1 >{COMMON_DIRECTORY}/token",
)
start_single_shop()
shop = Host("shop")
shop.boot()
shop.install_package()
shop.run("cd /root; nestgate enroll shop --token-file /shared/token --uplink fiber=wan0 --lan lan0")
if IS_CONTROL:
    shop.run("mkdir -p /root/shop/state")
shop.run(
    "cp -r /root/shop /etc/nestgate/shop; chown -R nestgate: /etc/nestgate/shop; systemctl enable"
    " --now nestgate@shop"
)
wait_until_connected()

run_shell("hub", f"cd d; '{BINARY}' policy push policy.toml")
status = run_shell(
    "hub", f"cd d; '{BINARY}' policy status --wait 20s 2>&1 && echo acknowledged by all || true"
)
log = shop.run("journalctl --unit nestgate@shop --output cat").stdout
print(status)
error_count = log.count("Read-only file system")
is_acknowledged = "acknowledged by all" in status
report_verdict(
    is_acknowledged and error_count == 0,
    f"the enrolled shop acknowledged the policy in 20 s: {is_acknowledged}; {error_count} log lines"
    " of 'Read-only file system'",
)
