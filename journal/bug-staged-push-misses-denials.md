# A staged push promoted candidates that denied the canary's traffic

An independent model tester found it (`store-8`, `access-13`, `access-22`).

## How it showed

A candidate with a mistyped service prefix failed every payment of the canary, and was promoted. So were candidates that
denied traffic between a shop's LANs, or to the internet. A connector that only the candidate used published no route to
the canary.

## Cause

Only the worker compared a denial with the stable text, and it saw none of this traffic: the canary intercepted only its
candidate's prefixes, and the kernel and the breakout thread decide on their own. The connector's routes and source
ports came from the stable text alone.

## Fix

A candidate now carries its stable text, so every part that denies can compare. A canary also intercepts the stable
text's prefixes, unless it has breakout, whose thread then gets that traffic and compares. In the kernel, a candidate's
denial goes through the stable text's rules to a counter, which the health thread reads every 2 s. A connector publishes
routes by each shop's own text, and divides source ports among the pools of both.

## What remains

A denial counts when a device sends something. An open connection that the candidate ends counts only if its client
connects again during the watch. A flow between shops that only the connector denies is not counted.

## Cost

While a version is staged, a canary without breakout refuses traffic to a removed service instead of routing it by the
host's tables, and runs `nft list` every 2 s.

## Tests

`store-8`, `access-13`, `access-22`, `canary_records_only_the_denials_of_what_the_stable_text_allows`.
