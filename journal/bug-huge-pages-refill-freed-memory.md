# A busy connector's memory climbed back after a burst

Found by an independent model tester: `record-16`.

## Symptom

After a burst had been freed, resident memory grew by 12 MB every 10 s toward the peak, with no new flow.

## Cause

The heap was advised to use huge pages, and the kernel filled the released holes to form them.

## Fix

At first, a heap got new huge pages only within an eighth of its peak size. In the case, memory then stayed at 52 MB after a peak
of 137 MB. That [was not enough](bug-sparse-pages-keep-freed-memory.md), so gateways now use none.

## Cost

A connector loses the 3% of CPU time that huge pages save. This was not measured again.

## Tests

The case.
