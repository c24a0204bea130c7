"""Stored data opens as it is, and only the operator or a used token revokes a key (UPG-7, SHOP-7).

Trigger: commit 23df9d0 has imported the shops "Hauptstraße" and "Hauptstrasse". With this release
both enroll, and the operator imports an unrelated shop. There is no fault.
Expected: both shops keep their keys.
Failure: the first shop is revoked for good.
CONTROL=1 names the second shop "Nebenstrasse".
"""

import json
import os
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import run_on_host, run_setup, start_on_host

NAMES = "Hauptstraße", "Nebenstrasse" if IS_CONTROL else "Hauptstrasse"


def list_states():
    shops = json.loads(run_setup("shops list --json").splitlines()[-1])
    return {shop["name"]: shop["state"] for shop in shops if shop["name"] in NAMES}


def enroll_shop(index):
    token = run_setup(f"shops token {NAMES[index]}").splitlines()[-1]
    Path(RUN_DIRECTORY, "d/token").write_text(token)
    command = f"enroll device-{index} --token-file token"
    assert wait_until(lambda: run_on_host(command)[0] == 0, 20) is not None, "set-up failed"
    time.sleep(2)


add_node("host")
run_setup("init d", ".")
rows = "".join(f"{name},10.1.{index}.0/24\n" for index, name in enumerate(NAMES))
Path(RUN_DIRECTORY, "d/new.csv").write_text(f"name,prefixes\n{rows}", encoding="utf-8")
run_shell("host", f"cd d; {os.environ['LATEST_RELEASE_BINARY']} shops import new.csv")
start_on_host("hub-1")
for index in range(len(NAMES)):
    enroll_shop(index)
assert set(list_states().values()) == {"enrolled"}, "set-up failed: not enrolled"
run_setup("shops import shops.csv")
time.sleep(3)
states = list_states()
report_verdict(set(states.values()) == {"enrolled"}, f"after an unrelated import: {states}")
