# DNS used a denied link once a budget was spent

## Found

An independent model tester, with `access-4` and `uplinks-6`.

## How it showed

With bulk denied on satellite and the LTE budget spent, 2.1 MB to port 853 crossed the satellite.

## Cause

The exemption raised the flow to a class that could use all of its uplinks, and so also gave it that class's other
uplinks.

## Fix

It considers only classes that can use no uplink which the flow's own class is denied. Of those it takes the one with
the most uplinks, then one with the same preferences, then the lowest.

## Rejected

Link rules per flow: routes, queues and subflows are all per class.

## Cost

If every higher class may use a link that the flow's class is denied, the flow stays in its class, and the budget sheds
it. A `[[rule]]` that gives DNS another class avoids that.

## Tests

Both cases, and the unit test of `budget_exemption.rs`.
