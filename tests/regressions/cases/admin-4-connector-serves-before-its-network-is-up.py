"""The boot of one connector of a pool fails no payment while another connector works.

Trigger: the shop's preferred connector boots under systemd. The link to its applications gets its
carrier LINK_DELAY_S after the link to the hubs, as with spanning tree, a bond or DHCP.
Expected: every payment is answered, through the other connector if need be.
Failure: the unit no longer waits for network-online.target. The connector takes the shop's new
connections, and follows its default route with them until the second link is up.
CONTROL=1 gives both links their carrier at once. Needs systemd_hosts.py.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.cluster import (
    ECHO_ENDPOINT,
    build_topology,
    find_preferred_connector,
    get_published_metric,
    kill_gateway,
    launch_cluster,
    route_to_connectors,
)
from harness.nodes import run_shell
from harness.single_shop import edit_config
from harness.sockets import is_echoed, start_thread
from harness.systemd_hosts import COMMON_DIRECTORY, Host, prepare_root_and_package

LINK_DELAY_S = 15

prepare_root_and_package()
build_topology(shop_count=1, hub_count=3, has_lte=False, has_delay=False, connector_workers=1)
launch_cluster()
number = find_preferred_connector(1)
name, outside, inside = f"connector-{number}", f"172.21.{number}", f"10.0.{10 + number}"
route_to_connectors([3 - number])
kill_gateway(name)
edit_config(name, f'flow_log = "{RUN_DIRECTORY}/{name}.flow"\n', "")
Path(RUN_DIRECTORY, "d", name).rename(f"{COMMON_DIRECTORY}/connector")
host = Host(name)
host.boot()
host.install_package()
host.install_directory("/shared/connector", "connector")
host.configure_networkd("eth0", f"{outside}.1", f"{outside}.254")
host.configure_networkd("app0", f"{inside}.2")
host.run(
    f"printf '[Route]\\nDestination=10.0.0.0/16\\nGateway={inside}.1\\n'"
    " >>/etc/systemd/network/app0.network; systemctl enable nestgate@connector"
)
host.cut_power()
host.reset_network()
host.add_link("eth0", "net", f"dc{number}", f"{outside}.254")
host.add_link("app0", "rt", f"dc{number}", f"{inside}.1")
if not IS_CONTROL:
    run_shell("rt", f"ip link set dc{number} down")
seconds = wait_until(lambda: is_echoed("lan-1", ECHO_ENDPOINT), 15)
assert seconds is not None, "set-up failed: the other connector does not serve the shop"

results, payments = [], []


def send_payments(duration_s):
    for _ in range(duration_s * 5):
        payments.append(
            start_thread(lambda: results.append(is_echoed("lan-1", ECHO_ENDPOINT, timeout=5)))
        )
        time.sleep(0.2)


host.boot()
send_payments(LINK_DELAY_S)
run_shell("rt", f"ip link set dc{number} up")
send_payments(5)
for payment in payments:
    payment.join()
print(host.run("journalctl --unit nestgate@connector --output cat").stdout)
seconds = wait_until(lambda: get_published_metric(number), 30)
assert seconds is not None, "set-up failed: the connector has not started"
report_verdict(all(results), f"{results.count(False)} of {len(results)} payments failed")
