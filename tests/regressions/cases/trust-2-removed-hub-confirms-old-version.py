"""A shop never acts on an older version after it has acknowledged a newer one.

Trigger: version 2 lists only hub-1, which then loses the store and is paused. Version 3 replaces
it with hub-2, and the shop acknowledges that. hub-1 continues, and the shop restarts with its disk
of version 2 while hub-2 is down.
Expected: the shop applies no version below 3.
Failure: hub-1 is every hub of version 2, so its answer confirms that version.
CONTROL=1 leaves hub-2 running.
"""

import json
import re
import signal
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host
from harness.single_shop import edit_config


def push_without_hub(name):
    text = Path(RUN_DIRECTORY, "d/policy.toml").read_text()
    text = re.sub(rf'\[\[hub\]\]\nname = "{name}"\n(.+\n)+', "", text)
    Path(RUN_DIRECTORY, "d/next.toml").write_text(text)
    run_setup("policy push next.toml --force")


def get_shop_version():
    status, output = run_on_host("status --config shop-1/config.toml --json")
    return json.loads(output)[0]["workers"][0]["policy_version"] if status == 0 else None


def stop_process(process):
    process.kill()
    process.wait()


add_node("host")
run_setup("init d", ".")
run_shell("host", "ln -s store d/link")
edit_config("hub-1", '"../store"', '"../link"')
gateways = {name: start_on_host(name) for name in ("hub-1", "hub-2", "connector-1", "shop-1")}
run_setup("policy status --wait 20s")
push_without_hub("hub-2")
run_setup("policy status --wait 20s")
run_shell("host", "cp -a d/shop-1/state old-state; rm d/link; touch d/link")
gateways["hub-1"].send_signal(signal.SIGSTOP)
push_without_hub("hub-1")
stop_process(gateways["shop-1"])
shop = start_on_host("shop-1")
run_setup("policy status --wait 40s")

stop_process(shop)
run_shell("host", "rm -r d/shop-1/state; mv old-state d/shop-1/state")
gateways["hub-1"].send_signal(signal.SIGCONT)
if not IS_CONTROL:
    stop_process(gateways["hub-2"])
start_on_host("shop-1")
wait_until(get_shop_version, 20)
version = get_shop_version()
report_verdict(version in (None, 3), f"the shop acts on version {version}; acknowledged: 3")
