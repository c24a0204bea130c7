"""`enroll` and `policy rotate-key` can be repeated after an interruption.

Trigger: the first run cannot write its key file, here because the disk is full. A kill or a
power cut between the file's creation and its sync leaves the same empty file. Space is then
freed and the command is repeated.
Expected: the second run succeeds.
Failure: the empty gateway.key or policy.key.next stays, and every repetition fails on it. An
empty config.toml blocks `enroll` in the same way, after it has printed "repeat the command to
finish".
CONTROL=1 does not fill the disk.
"""

import atexit
import contextlib
import ctypes
import os
import shutil
import subprocess
import time
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import add_node
from harness.single_host import run_on_host, run_setup, start_on_host

CLONE_NEWNS = 0x20000
PAGE_BYTES = 4096


@contextlib.contextmanager
def fill_disk(free_page_count):
    """Leaves `free_page_count` pages free on the file system of the deployment."""
    statistics = os.statvfs(f"{RUN_DIRECTORY}/disk")
    with Path(f"{RUN_DIRECTORY}/disk/filler").open("wb") as file:
        file.write(bytes(0 if IS_CONTROL else (statistics.f_bavail - free_page_count) * PAGE_BYTES))
    yield
    Path(f"{RUN_DIRECTORY}/disk/filler").unlink()


def is_repeatable(arguments, free_page_count):
    with fill_disk(free_page_count):
        status, _ = run_on_host(arguments, "disk")
    return status == 0 or run_on_host(arguments, "disk")[0] == 0


assert ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0
Path(f"{RUN_DIRECTORY}/disk").mkdir()
subprocess.run(
    "mount --make-rslave / && mount -t tmpfs -o size=1m tmpfs disk",
    shell=True,
    cwd=RUN_DIRECTORY,
    check=True,
)
atexit.register(subprocess.run, ["umount", "--lazy", f"{RUN_DIRECTORY}/disk"])
add_node("host")
run_setup("init d", ".")
with Path(f"{RUN_DIRECTORY}/d/new.csv").open("w") as file:
    file.write("name,prefixes\nshop-2,10.128.1.0/24\nshop-3,10.128.2.0/24\n")
run_setup("shops import new.csv")
for name in "shop-2", "shop-3":
    with Path(f"{RUN_DIRECTORY}/{name}.token").open("w") as file:
        file.write(run_setup(f"shops token {name}"))
start_on_host("hub-1")
time.sleep(1)
for name in "operator.toml", "policy.key", "metrics.token":
    shutil.copy(f"{RUN_DIRECTORY}/d/{name}", f"{RUN_DIRECTORY}/disk")
Path(f"{RUN_DIRECTORY}/disk/store").symlink_to(f"{RUN_DIRECTORY}/d/store")

results = {
    "enroll without space for the key": is_repeatable(
        "enroll shop-2 --token-file ../shop-2.token", 0
    ),
    "enroll without space for config.toml": is_repeatable(
        "enroll shop-3 --token-file ../shop-3.token", 1
    ),
    "rotate-key": is_repeatable("policy rotate-key", 0),
}
report_verdict(all(results.values()), f"repeatable: {results}")
