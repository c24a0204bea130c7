"""After a boot, no payload for a public service that the host can know of crosses an uplink.

Trigger: a shop boots, and an application on its host sends to such a service from a socket that is
bound to no address. First only `prefixes` names the service, and then only the disk.
Expected: the payload is not on the uplink, and the host still reaches the internet, as its
management does. `journal/configured-prefixes.md` shows that one of the two sources is needed.
CONTROL=1 keeps the service in `prefixes`.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.segmented_shop import (
    INTERNET_ADDRESS,
    build_segmented_shop,
    is_secret_seen,
    reboot_shop,
    stop_process,
)
from harness.single_shop import edit_config, extend_policy, start_single_shop, wait_until_connected
from harness.sockets import open_socket


def observe_boot():
    """Returns whether the service's payload, and that for the internet, cross the uplink."""
    reboot_shop()
    destinations = ("203.0.115.7", 8583), (INTERNET_ADDRESS, 51820)
    return [is_secret_seen(open_socket("shop"), it) for it in destinations]


build_segmented_shop()
OLD_PREFIXES, NEW_PREFIXES = '"10.0.0.0/16"', '"10.0.0.0/16", "203.0.115.0/24"'
edit_config("shop-1", OLD_PREFIXES, NEW_PREFIXES)
observations = [observe_boot()]

if not IS_CONTROL:
    edit_config("shop-1", NEW_PREFIXES, OLD_PREFIXES)
shop = start_single_shop()["shop-1"]
wait_until_connected()
policy = Path(RUN_DIRECTORY, "d/policy.toml")
policy.write_text(policy.read_text().replace(OLD_PREFIXES, NEW_PREFIXES))
extend_policy("")
stop_process(shop)
observations.append(observe_boot())
report_verdict(observations == [[False, True]] * 2, f"[in clear, internet]: {observations}")
