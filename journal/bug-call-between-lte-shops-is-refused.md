# A call between two LTE shops was refused below the age limit

Found by an independent model tester: `journey-1`.

## Symptom

Where two shops' RTTs added up to 120 to 135 ms, the connector refused up to all of a call between them. One hop with the same
bound carried all of it.

## Cause

A sender drops a datagram unless it has time for the path's age bound, its peak queue and a margin of 15 ms. A cap of 128 ms kept these
estimates from dropping one that had waited under 20 ms. But a datagram on its second hop starts with the first hop's bound as its age,
so the cap never applied. The same held for one that a connector had passed to another.

## Fix

In a datagram's first 20 ms in the queue, only the path's age bound counts. The receiver enforces the age limit as before.

## Cost

A datagram that has already waited long in the kernel can use the link and then expire at the receiver.

## Tests

`journey-1`: 46% of one direction arrived before, and 100% after. The unit test is
`estimates_drop_no_newly_queued_datagram_that_has_the_age_of_an_earlier_hop`.
