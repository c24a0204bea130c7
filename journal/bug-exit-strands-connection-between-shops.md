# A connection between shops stayed for 15 minutes after the other connector's exit

Independent model testers suspected it from the code. `pool-12` reproduces it.

## Symptom

After both FINs, a connector waited for the other shop's acknowledgement. If the other connector exited or restarted then, the
flow stayed for 15 minutes, and counted against its device's limit.

## Cause

TCP had nothing left to report, and a connector ignored a query for an end that it did not know. The table of closed ends
died with its process. It also kept only one connection per tuple, so a quick reuse left the earlier one without an answer.

## Fix

- A query names the connector that has last spoken for the other end. If that one lacks the end, it answers with a reset.
- A hub's report of that connector's exit resets the stream too. The bytes stay unacknowledged.
- An end that finishes sends its last answer at once, so a later exit does not turn a delivered transfer into a reset.
- Closed ends are kept by tuple and sequence number. An end that was inherited without a sequence number learns it from the
  other, and its record no longer answers for a later connection.

## Cost

One more message between the connectors per finished end.

## Tests

The case, `each_closed_connection_of_a_tuple_keeps_its_answer` and `finished_end_answers_without_a_query`.
