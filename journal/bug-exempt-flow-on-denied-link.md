# DNS used a denied link once a budget was spent

## Found

An independent model tester, with `access-4` and `uplinks-6`.

## How it showed

With bulk denied on satellite and the LTE budget spent, 2.1 MB to port 853 crossed the satellite.

## Cause

The exemption raised the flow to a class that could use all of its uplinks, and so also gave it that class's other
uplinks and preferences.

## Fix

A flow is raised only to a class with the same link rules. If there is none, it stays in its own class. While that class
has no working uplink but shed ones, it is routed over those, and its other flows are paused: streams block and
datagrams are refused, as they are without a path.

## Rejected

The first fix only restricted the choice of the class. DNS then stopped in the reported set-up, and `uplinks-6` still
failed. Link rules per flow were rejected, because routes, queues and subflows are all per class.

## Cost

In that state, `status` shows the class on the shed uplink, and packets that were already queued for the class still
leave on it.

## Tests

Both cases, and the unit test of `budget_exemption.rs`. `uplinks-6` also checks that other bulk stays shed, and resumes.
