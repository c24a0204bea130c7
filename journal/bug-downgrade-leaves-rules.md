# A downgrade left rules that the earlier release cannot update

## Found

An independent model tester, with `upgrade-7`.

## How it showed

After a rollback to 0.1.0, flows between the LANs stayed blocked, also after a push that denied nothing.

## Cause

The old process left all rules to its successor, which did not know them.

## Fix

A gateway's status names the format of its rules. After a handover to an earlier format, the old process removes what
that format lacks.

The first version failed with `--take-over`, as another model tester found (`lockout-1`): the old process took its own
status request. It now asks until the successor answers.

## Cost

Under 0.1.0, segments do not apply within a shop, and breakout rules are ignored. A downgrade by a restart needs
`nestgate cleanup` of the newer release.

## Tests

`upgrade-7` and `lockout-1`.
