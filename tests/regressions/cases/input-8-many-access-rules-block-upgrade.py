"""A shop can be upgraded under any valid policy, and reports only true faults.

Trigger: a policy of 120 kB with 1,800 access rules between two segments of a shop.
Expected: the shop acknowledges it within seconds, and `nestgate upgrade` succeeds.
Failure: one run of `nft` takes over 10 s of CPU time, which grows with the square of the rule
count. The shop reports that "its rules cannot be installed" meanwhile, and every upgrade or
reload fails, as the new process is not ready in 10 s.
CONTROL=1 adds `same_shop = false` to the same rules, which keeps them out of the kernel.
"""

import atexit
import contextlib
import os
import signal
import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import NAMESPACE_PATHS, enter_namespace
from harness.single_shop import build_single_shop, start_single_shop, wait_until_connected

RULE_COUNT = 1800
EXTRA_KEY = "same_shop = false\n" if IS_CONTROL else ""


def run_command(node, *arguments):
    with enter_namespace(node):
        return subprocess.run(
            [BINARY, *arguments], cwd=f"{RUN_DIRECTORY}/d", capture_output=True, text=True
        )


def read_child_cpu_seconds(pid):
    fields = Path(f"/proc/{pid}/stat").read_text().split()
    return (int(fields[15]) + int(fields[16])) / os.sysconf("SC_CLK_TCK")


def kill_shop_processes():
    """The process that an upgrade starts is no child of this script."""
    pids = subprocess.run(
        ["ip", "netns", "pids", Path(NAMESPACE_PATHS["shop"]).name],
        capture_output=True,
        text=True,
    ).stdout
    for pid in pids.split():
        with contextlib.suppress(ProcessLookupError):
            os.kill(int(pid), signal.SIGKILL)


build_single_shop()
atexit.register(kill_shop_processes)
gateways = start_single_shop()
wait_until_connected()
with Path(f"{RUN_DIRECTORY}/d/policy.toml").open("a") as policy:
    policy.write(
        '\n[[segment]]\nname = "a"\nhosts = ["2-63"]\n[[segment]]\nname = "b"\nhosts = ["64-127"]\n'
    )
    for index in range(RULE_COUNT):
        policy.write(
            '[[access]]\naction = "deny"\nfrom = ["a"]\nto = ["b"]\nports ='
            f" [{30000 + index}]\n{EXTRA_KEY}"
        )
push = run_command("hub", "policy", "push", "policy.toml")
if push.returncode != 0:
    report_verdict(False, f"the push was rejected: {push.stderr.strip()}")
started_at = time.monotonic()
run_command("hub", "policy", "status", "--wait", "70s")
duration, cpu_seconds = (
    time.monotonic() - started_at,
    read_child_cpu_seconds(gateways["shop-1"].pid),
)
upgrade = run_command("shop", "upgrade", "--config", "shop-1/config.toml")
print(
    upgrade.stderr,
    *[
        line
        for line in Path(f"{RUN_DIRECTORY}/shop.log").read_text().splitlines(True)
        if "ERROR" in line
    ],
    sep="",
)
report_verdict(
    upgrade.returncode == 0,
    f"acknowledged after {duration:.1f} s ({cpu_seconds:.1f} s of CPU time in nft); exit status of"
    f" `upgrade`: {upgrade.returncode}",
)
