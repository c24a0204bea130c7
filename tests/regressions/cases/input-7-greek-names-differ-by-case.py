"""Names are unique regardless of case. Group names match regardless of
letter case.

Trigger: a Greek name that ends in a sigma, once in lower and once in upper case: the inventory
has the group "ΕΞΩΣ", and a deny rule names "εξως", which is what str.lower() or a spreadsheet
makes of it.
Expected: the rule denies the shop's flow, and an import of a shop's name in the other case
updates that shop.
Failure: the flow is allowed, and the import adds a second shop.
CONTROL=1 uses a name without a final sigma.
"""

import json
import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.single_shop import (
    SERVER_ADDRESS,
    build_single_shop,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import is_echoed, start_echo_server

UPPER_NAME = "ΕΞΩ" if IS_CONTROL else "ΕΞΩΣ"
LOWER_NAME = UPPER_NAME.lower()


def run_command(*arguments):
    return subprocess.run(
        [BINARY, *arguments], cwd=f"{RUN_DIRECTORY}/d", capture_output=True, text=True
    )


def import_rows(*rows):
    with Path(f"{RUN_DIRECTORY}/d/new.csv").open("w", encoding="utf-8") as file:
        file.write("\n".join(["name,group,prefixes", *rows]))
    run_command("shops", "import", "new.csv").check_returncode()


build_single_shop()
import_rows(f"shop-1,{UPPER_NAME},10.128.0.0/24", f"{UPPER_NAME},default,10.129.0.0/24")
import_rows(f"{LOWER_NAME},default,10.129.1.0/24")
shop_count = len(json.loads(run_command("shops", "list", "--json").stdout))
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a", encoding="utf-8") as policy:
    policy.write(f'\n[[access]]\naction = "deny"\ngroups = ["{LOWER_NAME}"]\nports = [22]\n')
print(run_command("policy", "push", "policy.toml").stderr)
start_single_shop()
wait_until_connected()
start_echo_server("app", (SERVER_ADDRESS, 22))
is_allowed = is_echoed("lan", (SERVER_ADDRESS, 22), timeout=3)
report_verdict(
    shop_count == 2 and not is_allowed,
    f"{shop_count} shops, expected 2; the denied flow passes: {is_allowed}",
)
