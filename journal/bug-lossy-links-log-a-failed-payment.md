# `lossy-links` logged a failed payment at its end

Found in the simulator's log.

## Cause

The report is true, and the loss has no part in it. The scenario has 420 tills with three payments a minute each, so about three of
them make none in its 98 s. The lab writes a header when it opens a connection, and such a till closes it at the end without any
answer. A gateway cannot tell that from an unanswered payment.

Three shops log the failure, 1 s after the traffic's end. Without any loss, and in a run of 20 s, all seven do. With the same
payments on a tenth of the tills, and the loss, none does. The workload is unchanged, because its seeds are those of other tests.

## Tests

`history-2`.
