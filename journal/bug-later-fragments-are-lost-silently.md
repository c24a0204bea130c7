# A datagram whose later fragment was lost drew no error

Found by an independent model tester: `endpoints-6`, `endpoints-8`, `endpoints-9`.

## Symptom

Routed UDP above 1,400 bytes neither arrived nor drew an error:

| trigger | silent losses |
| --- | --- |
| an uplink delays 5% of its packets by 3 ms | 17 and 21 of 500 per direction |
| 1.5% loss between two connectors | 17 of 600 |
| an outage of 1.2 s fills the queue of held packets within a datagram | one per outage |

## Cause

Only the first fragment has the ports. A gateway confirmed a later one that arrived before it, and then dropped it for lack of
a flow. An ICMP error must quote the first too, so a later fragment that was refused, or lost in the pool, drew none.

## Fix

A gateway keeps an early fragment for 2 s, and takes it again after the first. Each worker also remembers the start of its
applications' fragmented datagrams, and quotes that in the one place that sends errors for packets. Every UDP fragment that is
passed to another connector now needs a receipt.

## Cost

Up to 1.4 MB per worker for early fragments, and 0.4 MB for quotes (calculated). A handover loses both tables.

## Tests

The three cases, and `start_of_a_later_fragment_finds_the_first_once`.
