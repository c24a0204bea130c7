# A flow between shops stayed for 15 minutes after a late reset

Found by an independent model tester: `pools-1`. The fix of `streams-1` caused it.

## Symptom

A client that wrote after its server in another shop had closed left its flow and descriptors behind. After about 7,000
such connections the device was refused.

## Cause

The two transit sockets had exchanged both FINs before the second flow was reset, so closing its socket sent no RST.
Only finished streams went on answering queries.

## Fix

Every closed transit stream answers, and the answer says whether it was reset. The other stream then aborts its flow,
after its remaining bytes.

## Cost

None beyond the table of closed connections, which holds at most 65,536.

## Tests

The case.
