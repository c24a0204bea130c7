"""A fleet of release 0.2.1 gets operators, but no helpdesk while it cannot enforce that role.

Trigger: all gateways run 0.2.1 while an administrator is added, and the holder of the present key
is removed. The hubs, the connector and the shop are then upgraded in that order.
Expected: the shop is served before and after. Each refusal names the gateway that is not
upgraded, and the audit trail is intact.
"""

import os
from pathlib import Path

from harness.case import RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell, start_process
from harness.single_host import is_shop_served, run_on_host, run_setup, start_on_host
from harness.sockets import start_echo_server

OLD_BINARY = os.environ["LATEST_RELEASE_BINARY"]


def add_operator(name, role, administrator):
    Path(RUN_DIRECTORY, name).mkdir(exist_ok=True)
    key = run_setup("operators create-key", name)
    arguments = f"operators add {name} --role {role} --key {key} --output files"
    exit_status, output = run_on_host(arguments, administrator)
    if exit_status == 0:
        run_shell("host", f"mv {administrator}/files/* {name}; rmdir {administrator}/files")
    return output


def upgrade_gateway(name):
    gateways[name].kill()
    gateways[name].wait()
    gateways[name] = start_on_host(name)


def wait_for_output(run_command, expected, unexpected="\0"):
    def has_output():
        output = run_command()
        return expected in output and unexpected not in output

    return wait_until(has_output, 30) is not None


def add_helpdesk():
    return add_operator("kim", "helpdesk", "lee")


def diagnose_shop(operator):
    return run_on_host("diagnose shop-1 status", operator)[1]


add_node("host")
run_shell("host", f"{OLD_BINARY} init d")
start_echo_server("host", ("127.0.0.1", 8080))
gateways = {
    name: start_process("host", OLD_BINARY, name.split("-")[0], "--config", f"d/{name}/config.toml")
    for name in ("hub-1", "hub-2", "connector-1", "shop-1")
}
run_setup("policy status --wait 30s")
add_operator("lee", "administrator", "d")
run_setup("operators remove admin", "lee")
run_setup("policy status --wait 30s", "lee")
results = {
    "served with the new key": wait_until(is_shop_served, 20) is not None,
    "administrator diagnoses": wait_for_output(lambda: diagnose_shop("lee"), "GATEWAY"),
    "hub is named": 'the hub "hub-2"' in add_helpdesk(),
}
upgrade_gateway("hub-1")
upgrade_gateway("hub-2")
results["connector is named"] = wait_for_output(add_helpdesk, '"connector-1"', '"hub-')
upgrade_gateway("connector-1")
results["helpdesk is added"] = wait_for_output(add_helpdesk, "kim has the role helpdesk")
results["shop is named"] = wait_for_output(lambda: diagnose_shop("kim"), '"shop-1" cannot enforce')
upgrade_gateway("shop-1")
results["helpdesk diagnoses"] = wait_for_output(lambda: diagnose_shop("kim"), "GATEWAY")
results["served after the upgrade"] = wait_until(is_shop_served, 20) is not None
results["trail is intact"] = run_on_host("audit", "kim")[0] == 0
report_verdict(all(results.values()), f"{results}")
