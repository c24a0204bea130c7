"""A metered standby uses 680 MB a month, not 20, while one hub is unreachable through the fiber.

Trigger: the fiber works and carries all traffic through the active hub, but its provider does
not reach the standby hub. The shop is idle.
Expected: the metered uplink carries only keepalives ("while another uplink works"); the limit
here is 100 MB a month.
Failure: a query and its answer every second.
CONTROL=1 leaves the routing fault out.
"""

import json
import time

from harness.case import BINARY, IS_CONTROL, report_verdict
from harness.nodes import connect_nodes, run_shell
from harness.single_shop import build_single_shop, start_single_shop, wait_until_connected

SETTLE_S, WATCH_S, SECONDS_PER_MONTH, MAX_MONTHLY_MB = 20, 60, 30 * 86400, 100


def count_metered_bytes():
    counters = json.loads(run_shell("shop", "ip -json -stats link show wan1"))[0]["stats64"]
    return counters["rx"]["bytes"] + counters["tx"]["bytes"]


build_single_shop(
    "--hub 192.0.2.1:7000 --hub 192.0.2.2:7000 --service 10.0.0.0/16 --uplink fiber=wan0 --uplink"
    " lte=wan1,metered"
)
run_shell("hub", "ip addr add 192.0.2.2/24 dev eth0")
connect_nodes("shop", "wan1", "172.22.1.2", "net", "shop1", "172.22.1.254", metric=2)
run_shell("shop", "sysctl -qw net.ipv6.conf.wan1.disable_ipv6=1")
run_shell("net", "sysctl -qw net.ipv6.conf.shop1.disable_ipv6=1")
start_single_shop()
wait_until_connected()
[status] = json.loads(run_shell("shop", f"'{BINARY}' status --json --config d/shop-1/config.toml"))
standby = next(tunnel["peer"] for tunnel in status["workers"][0]["tunnels"] if not tunnel["active"])
if not IS_CONTROL:
    rule = f"iifname shop0 ip daddr 192.0.2.{standby[-1]} drop"
    run_shell(
        "net",
        f"nft 'table ip provider {{ chain filter {{ type filter hook forward priority 0; {rule};"
        " }; }'",
    )

time.sleep(SETTLE_S)
byte_count = -count_metered_bytes()
time.sleep(WATCH_S)
byte_count += count_metered_bytes()
monthly_mb = byte_count * SECONDS_PER_MONTH / WATCH_S / 1e6
report_verdict(
    monthly_mb <= MAX_MONTHLY_MB,
    f"{byte_count} bytes on the metered uplink in {WATCH_S} s, which is {monthly_mb:.0f} MB a"
    " month",
)
