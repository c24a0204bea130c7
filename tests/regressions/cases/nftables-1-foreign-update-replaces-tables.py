"""Only damage to its own tables makes a gateway replace them.

Trigger: another program on the connector's host refreshes a set of 20,000 addresses, and then one
so large that the gateway's queue of notifications overflows. Its table's name begins like the
gateway's. The last refresh also deletes an element of the gateway's.
Expected: the gateway leaves its tables alone, until the last refresh.
Failure: it takes each overflow for damage, and deletes and creates its tables.
CONTROL=1 refreshes 20 addresses in a table with another name.
"""

import ipaddress
import re
import signal
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import run_shell
from harness.single_shop import build_single_shop, start_single_shop, wait_until_connected

ADDRESS_COUNTS = [20, 20] if IS_CONTROL else [20_000, 700_000]
TABLE = "ip blocklist" if IS_CONTROL else "ip nestgate_blocklist"


def get_table_handle():
    return re.search(r"handle (\d+)", run_shell("dc", "nft -at list table inet nestgate"))[1]


def refresh_set(address_count, last_command=""):
    """The gateway is paused meanwhile, so that it cannot empty its queue."""
    addresses = ",".join(str(ipaddress.ip_address(0x64400000 + it)) for it in range(address_count))
    Path(RUN_DIRECTORY, "refresh.nft").write_text(
        f"table {TABLE}\ndelete table {TABLE}\n"
        f"table {TABLE} {{ set hosts {{ type ipv4_addr; elements = {{{addresses}}}; }}; }}\n"
        f"{last_command}\n"
    )
    connector.send_signal(signal.SIGSTOP)
    run_shell("dc", f"nft -f refresh.nft; nft delete table {TABLE}")
    connector.send_signal(signal.SIGCONT)


build_single_shop()
connector = start_single_shop()["connector-1"]
wait_until_connected()
handles = {get_table_handle()}
for address_count in ADDRESS_COUNTS:
    refresh_set(address_count)
    time.sleep(2.5)
    handles.add(get_table_handle())
refresh_set(ADDRESS_COUNTS[-1], "delete element inet nestgate tunnel_ip { 10.128.0.0/24 }")
is_repaired = wait_until(lambda: get_table_handle() not in handles, 10) is not None
report_verdict(
    len(handles) == 1 and is_repaired,
    f"{len(handles) - 1} of {len(ADDRESS_COUNTS)} refreshes replace the gateway's tables; damage is"
    f" repaired: {is_repaired}",
)
