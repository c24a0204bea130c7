"""The applications of a shop's own host send nothing in clear before a version is confirmed.

Trigger: (a) the host boots with a syntax error in its configuration file. (b) It boots with an
empty disk and no `prefixes`, and an application with a LAN address sends to a service. (c) It boots
with a syntax error and an empty disk.
Expected: no payload is on the uplink, and the host still reaches its resolver.
Failure: the payload follows the default route.
With CONTROL=1, the file stays valid and the disk keeps its policy.
"""

from harness.case import IS_CONTROL, report_verdict
from harness.nodes import run_shell
from harness.segmented_shop import (
    INTERNET_ADDRESS,
    build_segmented_shop,
    is_secret_seen,
    reboot_shop,
    stop_process,
)
from harness.single_shop import (
    PAYMENT_ENDPOINT,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import open_socket

faults = []


def boot_and_send(state, sender):
    reboot_shop()
    if is_secret_seen(sender, PAYMENT_ENDPOINT):
        faults.append(f"payload in clear {state}")
    if not is_secret_seen(open_socket("shop", bind=("10.128.0.1", 0)), (INTERNET_ADDRESS, 53)):
        faults.append(f"no DNS {state}")


def set_file_validity(is_valid):
    if not IS_CONTROL:
        edit_config("shop-1", *["[gateway]\n", "[gateway\n"][:: -1 if is_valid else 1])


build_segmented_shop()
edit_config("shop-1", 'prefixes = ["10.0.0.0/16"]\n', "")
shop = start_single_shop()["shop-1"]
wait_until_connected()
stop_process(shop)

set_file_validity(False)
boot_and_send("with an invalid file", open_socket("shop"))
set_file_validity(True)
if not IS_CONTROL:
    run_shell("shop", "rm -r d/shop-1/state")
boot_and_send("with an empty disk", open_socket("shop", bind=("10.128.0.1", 0)))
set_file_validity(False)
boot_and_send("with both", open_socket("lan"))
report_verdict(not faults, "; ".join(faults) or "no payload in clear")
