# The checks after the correctness fixes

These ran on a release build of commit `af26a16`, side by side on disjoint cores of one virtual machine with 32 AMD EPYC cores.
Two later changes to the gateways are not in that build: the fix of `closing-1`, and the undoing of `fab817b4`.

| check | result |
| --- | --- |
| the testers' 183 original scripts, from which the first regression cases derive | 181 pass |
| their controls | 182 pass |
| the 70 regression cases that need an idle machine | 61 pass; the 9 others are marked as open |
| the promise check with `NESTGATE_TEST_TIMING=1`, as a soak of 15 minutes | [22 of 24 tests pass](../docs/internals/testing.md#results); memory grows in a shop and a connector |

In the soak, the shop's memory rose in steps, and ended at 18 MB; the last sample was 7 MB. The connector's was 36 and then 18 MB.
The cause of either growth was not traced in this run.

The original `store-2` and `store-19`, and the latter's control, fail in their set-up. They copy old data over all three etcd
members, which now recognize the copies and do not start. The regression cases of those names add `--trust-disk`, and pass.

[The cost in speed](cost-of-the-fixes.md) and [the fleet](fleet-on-one-machine.md) have their own entries.
