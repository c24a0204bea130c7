"""A refused reload does not change the settings that the guard falls back on (UPG-3, LEAK-2).

Trigger: the operator removes `prefixes` and mistypes `interfaces`, and `nestgate upgrade` refuses
the file. The file then gets a syntax error, and the host boots.
Expected: the guard covers the prefix with which the gateway last ran.
Failure: the refused process has saved its settings, so the host sends to that prefix in clear.
CONTROL=1 leaves out the reload.
"""

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import run_operator_command
from harness.segmented_shop import build_segmented_shop, is_secret_seen, reboot_shop, stop_process
from harness.single_shop import edit_config, start_single_shop, wait_until_connected
from harness.sockets import open_socket

PREFIXES = 'prefixes = ["203.0.115.0/24"]\n'

build_segmented_shop()
edit_config("shop-1", 'prefixes = ["10.0.0.0/16"]\n', PREFIXES)
shop = start_single_shop()["shop-1"]
wait_until_connected()
edit_config("shop-1", PREFIXES, "")
edit_config("shop-1", '["lan0", "lan1"]', '["lna0"]')
# The write races with the exit of the refused process.
for _ in range(0 if IS_CONTROL else 10):
    exit_status, output = run_operator_command("upgrade --config shop-1/config.toml", "shop")
    assert exit_status != 0, f"set-up failed: the reload was accepted: {output}"
stop_process(shop)
edit_config("shop-1", "[gateway]\n", "[gateway\n")
reboot_shop()
is_leaked = is_secret_seen(open_socket("shop"), ("203.0.115.7", 8583))
report_verdict(not is_leaked, f"payload in clear: {is_leaked}")
