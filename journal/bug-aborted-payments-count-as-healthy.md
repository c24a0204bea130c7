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

## What remains

A clean close after a request looks like the end of a TLS session, and is not counted. A server that completes
handshakes and then hangs fails each payment after 10 s, but the next handshake ends the series, so the shop is
`degraded` and not `failing`.

## Cost

None.

## Tests

`upgrade-9`, `handshakes_hide_no_aborted_payments_and_an_answer_ends_the_series`.
