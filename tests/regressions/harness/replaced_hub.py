"""A shop that has acknowledged version 3 at hub-2, while its disk of version 2 lists only hub-1."""

import json
import re
import signal
from pathlib import Path

from harness.case import RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host
from harness.single_shop import edit_config

GATEWAYS = {}


def push_without_hub(name):
    text = Path(RUN_DIRECTORY, "d/policy.toml").read_text()
    text = re.sub(rf'\[\[hub\]\]\nname = "{name}"\n(.+\n)+', "", text)
    Path(RUN_DIRECTORY, "d/next.toml").write_text(text)
    run_setup("policy push next.toml --force")


def get_shop_version():
    status, output = run_on_host("status --config shop-1/config.toml --json")
    return json.loads(output)[0]["workers"][0]["policy_version"] if status == 0 else None


def get_acknowledged_version():
    return json.loads(run_setup("shops list --json").splitlines()[-1])[0]["acknowledged"]


def stop_gateway(name):
    GATEWAYS[name].kill()
    GATEWAYS[name].wait()


def start_with_first_hub(isolated_names):
    """Version 2 lists only hub-1. Then `isolated_names` lose the store, and hub-1 is paused."""
    add_node("host")
    run_setup("init d", ".")
    run_shell("host", "ln -s store d/link")
    for name in isolated_names:
        edit_config(name, '"../store"', '"../link"')
    for name in "hub-1", "hub-2", "connector-1", "shop-1":
        GATEWAYS[name] = start_on_host(name)
    run_setup("policy status --wait 20s")
    push_without_hub("hub-2")
    run_setup("policy status --wait 20s")
    run_shell("host", "cp -a d/shop-1/state old-state; rm d/link; touch d/link")
    GATEWAYS["hub-1"].send_signal(signal.SIGSTOP)


def apply_version_without_first_hub():
    push_without_hub("hub-1")
    stop_gateway("shop-1")
    GATEWAYS["shop-1"] = start_on_host("shop-1")
    assert wait_until(lambda: get_shop_version() == 3, 40) is not None, "set-up failed: no version"


def replace_first_hub():
    apply_version_without_first_hub()
    seconds = wait_until(lambda: get_acknowledged_version() == 3, 40)
    assert seconds is not None, "set-up failed: version 3 is not acknowledged"


def restart_with_old_disk(has_second_hub):
    """Continues hub-1, restarts the shop, and returns the version that it acts on within 20 s."""
    stop_gateway("shop-1")
    run_shell("host", "rm -r d/shop-1/state; mv old-state d/shop-1/state")
    GATEWAYS["hub-1"].send_signal(signal.SIGCONT)
    if not has_second_hub:
        stop_gateway("hub-2")
    start_on_host("shop-1")
    wait_until(get_shop_version, 20)
    return get_shop_version()


def report_version(version):
    report_verdict(version in (None, 3), f"the shop acts on version {version}; acknowledged: 3")


def check_old_disk(has_second_hub):
    """Fails if the shop's old disk gives a version below the one that it has acknowledged."""
    wait_until(lambda: get_acknowledged_version() == 3, 10)
    acknowledged = get_acknowledged_version()
    version = restart_with_old_disk(has_second_hub)
    report_verdict(
        version is None or version >= acknowledged,
        f"the shop acts on version {version}; acknowledged: {acknowledged}",
    )
