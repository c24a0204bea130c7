"""`policy rotate-key` is repeatable, and a signed policy may have 256 KiB.

Trigger: `policy rotate-key` while the current policy is less than 100 bytes below the limit.
Expected: the rotation completes, or is refused before it changes anything. Pushes and
revocations still work.
Failure: "the old key is retired; repeat the command to finish", on every repetition. From then
on `policy push`, `policy rollback` and `shops revoke` fail, so the policy cannot be made
smaller.
CONTROL=1 leaves 2,000 bytes of room.
"""

import subprocess
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict

SIZE = 256 * 1024 - (2000 if IS_CONTROL else 190)


def run_command(*arguments):
    result = subprocess.run(
        [BINARY, *arguments],
        cwd=f"{RUN_DIRECTORY}/d",
        capture_output=True,
        text=True,
    )
    print(" ".join(arguments), "->", result.returncode, (result.stdout + result.stderr).strip())
    return result.returncode


subprocess.run([BINARY, "init", "d"], cwd=RUN_DIRECTORY, check=True, capture_output=True)
text = Path(f"{RUN_DIRECTORY}/d/policy.toml").read_text()
with Path(f"{RUN_DIRECTORY}/d/large.toml").open("w") as file:
    file.write(text + "#" * (SIZE - len(text) - 1) + "\n")
assert run_command("policy", "push", "large.toml") == 0, "set-up failed: no push"
if run_command("policy", "rotate-key") != 0:
    run_command("policy", "rotate-key")
statuses = [run_command("policy", "push", "policy.toml"), run_command("shops", "revoke", "shop-1")]
report_verdict(
    statuses == [0, 0],
    f"exit statuses of a small push and a revocation after the rotation: {statuses}",
)
