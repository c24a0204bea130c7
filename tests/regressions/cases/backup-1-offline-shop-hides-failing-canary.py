"""A staged push rolls back a candidate that breaks a canary, while no other shop gets worse.

Trigger: a harmless version is still staged (`--hold`), and one shop that is no canary has been
offline since before that. The operator stages a candidate that denies one of two canaries' traffic.
Expected: the command rolls back. Shops that were offline before the push do not count.
Failure: the offline shop counts as one that got worse, so the candidate is promoted to the fleet.
CONTROL=1 leaves out the held version.
"""

import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node
from harness.single_host import run_on_host, run_setup, start_on_host
from harness.sockets import is_echoed, start_echo_server, start_thread

DIRECTORY = Path(RUN_DIRECTORY, "d")
CANARIES = "--shop shop-1 --shop shop-2"
DENY_RULE = '\n[[access]]\naction = "deny"\ngroups = ["kiosk"]\n'


def is_served(shop):
    return is_echoed("host", ("127.0.0.1", 8080 + shop))


def send_requests():
    while True:
        for shop in 1, 2, 3:
            is_served(shop)
        time.sleep(0.2)


add_node("host")
run_setup("init d --shops 5", ".")
(DIRECTORY / "groups.csv").write_text(
    "name,group,prefixes\nshop-1,kiosk,10.128.0.0/24\nshop-3,kiosk,10.128.2.0/24\n"
)
run_setup("shops import groups.csv")
(DIRECTORY / "candidate.toml").write_text((DIRECTORY / "policy.toml").read_text() + DENY_RULE)
forward = (DIRECTORY / "shop-1/config.toml").read_text().split("[[forward]]")[1]
for number in 2, 3:
    with (DIRECTORY / f"shop-{number}/config.toml").open("a") as file:
        file.write("\n[[forward]]" + forward.replace("8081", str(8080 + number)))
for gateway in "hub-1", "hub-2", "connector-1":
    start_on_host(gateway)
shops = [start_on_host(f"shop-{number}") for number in range(1, 6)]
start_echo_server("host", ("127.0.0.1", 8080))
run_setup("policy status --wait 20s")
assert wait_until(lambda: all(map(is_served, (1, 2, 3))), 20) is not None, "set-up failed"
shops[4].terminate()
seconds = wait_until(lambda: "1 offline" in run_on_host("status --fleet operator.toml")[1], 30)
assert seconds is not None, "set-up failed: shop-5 is not offline"
start_thread(send_requests)

if not IS_CONTROL:
    run_setup(f"policy push policy.toml {CANARIES} --hold")
status, output = run_on_host(f"policy push candidate.toml {CANARIES} --watch 12s")
time.sleep(2)
is_other_shop_served = is_served(3)
report_verdict(
    status != 0 and is_other_shop_served,
    f"status {status}, {output.splitlines()[-1]!r}; shop-3 is served: {is_other_shop_served}",
)
