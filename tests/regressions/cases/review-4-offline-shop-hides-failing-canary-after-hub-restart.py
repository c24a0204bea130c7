"""A staged push rolls back a candidate that breaks a canary, if no other shop gets worse (POL-11).

Trigger: a shop that is no canary is offline, and its hub shows that. The other hub restarts: it is
down at the start of the push, and returns during the watch. The candidate moves the service of one
of two canaries to a connector that does not run.
Expected: the command rolls back. Shops that were offline before the push do not count.
Failure: the offline shop counts as one that got worse, so the candidate is promoted to the fleet.
CONTROL=1 restarts no hub.
"""

import json
import re
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node
from harness.single_host import is_shop_served, run_on_host, run_setup, start_on_host
from harness.sockets import start_echo_server, start_thread

DIRECTORY = Path(RUN_DIRECTORY, "d")
SERVICE = """
[[service]]
name = "kiosks"
groups = ["kiosk"]
connectors = ["connector-2"]
prefixes = ["127.0.0.1/32"]
"""


def get_active_hub(shop):
    status = json.loads(run_setup(f"status --config {shop}/config.toml --json"))
    return next(it["peer"] for it in status[0]["workers"][0]["tunnels"] if it["active"])


def restart_hub(name):
    time.sleep(1)
    start_on_host(name)


add_node("host")
run_setup("init d --shops 5", ".")
(DIRECTORY / "groups.csv").write_text("name,group,prefixes\nshop-1,kiosk,10.128.0.0/24\n")
run_setup("shops import groups.csv")
entry = re.search(r"\[\[connector\]\]\n.+\n.+", run_setup("provision connector connector-2"))[0]
text = (DIRECTORY / "policy.toml").read_text().replace("127.0.0.1/32", "127.0.0.0/24")
text += f"\n{entry}\n"
(DIRECTORY / "policy.toml").write_text(text)
(DIRECTORY / "candidate.toml").write_text(text + SERVICE)
run_setup("policy push policy.toml")
names = "hub-1", "hub-2", "connector-1", *(f"shop-{number}" for number in range(1, 6))
gateways = {name: start_on_host(name) for name in names}
start_echo_server("host", ("127.0.0.1", 8080))
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"
time.sleep(3)
other_hub = "hub-1" if get_active_hub("shop-5") == "hub-2" else "hub-2"
gateways["shop-5"].kill()
seconds = wait_until(lambda: "1 offline" in run_on_host("status --fleet operator.toml")[1], 30)
assert seconds is not None, "set-up failed: shop-5 is not offline"
if not IS_CONTROL:
    gateways[other_hub].terminate()
    gateways[other_hub].wait()
    time.sleep(3)
    start_thread(restart_hub, other_hub)
status, output = run_on_host("policy push candidate.toml --shop shop-1 --shop shop-2 --watch 15s")
time.sleep(2)
is_served = is_shop_served()
report_verdict(
    status == 1 and is_served,
    f"status {status}, {output.splitlines()[-1]!r}; shop-1 is served: {is_served}",
)
