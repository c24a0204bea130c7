# A hub failure discarded routed UDP silently

Found by two independent model testers: `record-5` and `datagrams-18`.

## Symptom

SIP datagrams that were sent between a hub's crash and the change of hub were neither delivered, refused nor counted: 15
on fiber, and 36 to 49 at an RTT of 400 ms.

## Cause

A routed packet had no number and no receipt.

## Fix

A routed UDP packet has a number, and reports confirm the numbers. Without a receipt after one RTT and 1 s, the sender
gets an ICMP error. So does the sender of a packet that has aged in the queue while no path worked, or that was queued
at an upgrade. Both fields are appended, and a report without the field turns the mechanism off for that peer.

Routed TCP and ICMP have no receipts. TCP repairs the loss, and an error would abort a `connect()`.

## Failed and rejected attempts

Taking a queue that had sent nothing for 250 ms for stalled dropped fragments on a link of 256 kbit/s. The path's state
decides instead.

Counting unconfirmed packets as drops made that counter wrong, because a hub can take only the receipts with it.

## Cost

Two more bytes per routed UDP packet and one per other routed packet, up to three reports after the last one, and a copy
of 120 bytes until its receipt. An ordinary loss on a link now draws an error too.

## Tests

Both cases; `every_routed_datagram_around_an_outage_is_delivered_or_refused`; the unit tests of
`routed/confirmation.rs`.
