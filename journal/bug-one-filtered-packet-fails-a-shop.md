# One filtered packet made a shop `failing`

Script: `upgrade-14`.

## Found by

An independent model tester.

## Symptom

A host firewall dropped one NetBIOS packet on purpose, and the shop stayed `failing` until its next routed packet.

## Cause

One interval with an offered and no passed packet counted as a firewall that drops everything, without expiry.

## Fix

A few drops count only if a chain of that hook has `policy drop` without the gateway's rules, and no packet has passed
in the present generation of the ruleset. Any other firewall must drop in five intervals without passing a packet, and
that evidence expires after 30 s without packets. A threshold alone was not an option: an existing test requires that
one packet reveals a default-deny firewall.

## Cost

A firewall that ends in a `reject` rule, or uses legacy iptables, is reported after about 14 s of attempts instead of 4
s. Filtered packets that are a quiet shop's only routed traffic for that long still raise the problem while they last.

## Tests

`upgrade-14`, `firewall_that_drops_application_traffic_is_reported` and
`few_drops_count_only_under_a_denying_chain_that_has_passed_nothing`.
