"""A shop follows the current policy, also if a service ends between its enrollment and its start.

Trigger: a device enrolls while a public prefix is a service. A push removes the service, and the
device starts for the first time.
Expected: the prefix is guarded until a version is confirmed. It then follows the host's routes, as
in every older shop.
Failure: this shop refuses the prefix until somebody edits its file.
CONTROL=1 removes the service before the enrollment.
"""

from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell
from harness.segmented_shop import (
    INTERNET_ADDRESS,
    build_segmented_shop,
    is_secret_seen,
    run_guard,
    start_shop,
)
from harness.single_shop import run_on_hub, start_single_shop, wait_until_connected
from harness.sockets import open_socket


def is_sent_in_clear():
    return is_secret_seen(open_socket("shop"), (INTERNET_ADDRESS, 443))


def push_policy(text):
    policy.write_text(text)
    run_on_hub("policy push policy.toml")


build_segmented_shop()
policy = Path(RUN_DIRECTORY, "d/policy.toml")
later_text = policy.read_text()
if not IS_CONTROL:
    push_policy(later_text.replace('"10.0.0.0/16"', '"10.0.0.0/16", "203.0.114.0/24"'))
run_shell("hub", "mv d/shop-1 replaced-device")
Path(RUN_DIRECTORY, "token").write_text(run_on_hub("shops token shop-1"))
start_single_shop()
command = f"'{BINARY}' enroll d/shop-1 --token-file token --uplink fiber=wan0 --lan lan0 || true"
has_enrolled = wait_until(lambda: "enrolled as" in run_shell("shop", command), 30) is not None
assert has_enrolled, "set-up failed: no enrollment"
push_policy(later_text)

run_guard()
is_guarded = IS_CONTROL or not is_sent_in_clear()
start_shop()
wait_until_connected()
is_released = wait_until(is_sent_in_clear, 10) is not None
report_verdict(is_guarded and is_released, f"guarded: {is_guarded}; released: {is_released}")
