"""`doctor` fails on a host whose kernel refuses one of the gateway's rules.

Trigger: `nft` refuses every transaction with a `fib saddr` expression, which the shop's rules have.
Expected: `doctor` reports an error before the first start.
Failure: it tries only a sample of expressions, and passes.
CONTROL=1 refuses an expression that the gateway does not use.
"""

import shutil
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.nodes import run_shell
from harness.single_shop import build_single_shop

build_single_shop()
wrapper = Path(RUN_DIRECTORY, "nft")
expression = "synproxy" if IS_CONTROL else "fib saddr"
wrapper.write_text(
    f'#!/bin/sh\ninput=$(cat)\ncase "$input" in *"{expression}"*) exit 1;; esac\n'
    f'printf "%s\\n" "$input" | {shutil.which("nft")} "$@"\n'
)
wrapper.chmod(0o755)
output = run_shell(
    "shop", f"PATH=$PWD:$PATH '{BINARY}' doctor --config d/shop-1/config.toml || echo status $?"
)
has_failed = "status 1" in output and "the kernel refuses" in output
report_verdict(has_failed != IS_CONTROL, f"doctor reports the refused rules: {has_failed}")
