# Payments that the server reset after a handshake counted as successful

An independent model tester found it (`upgrade-9`).

## How it showed

A server answered each sign-on, read the request and reset the connection. After ten such payments the shop was
`healthy`.

## Cause

A connection counted as unanswered only if it had received no byte at all, and any byte ended a series of failures.

## Fix

A flow's record now says whether the far application reset it after this end's last bytes, with both directions open.
That is a failed payment. A series of those ends when a connection with an answer finishes normally, or when bytes
arrive and no such reset follows for 10 s.

[A state for each connection](bug-payments-are-judged-by-class-totals.md) has since replaced these rules.

## Cost

None.

## Tests

`upgrade-9`, `handshakes_hide_no_failed_payments`.
