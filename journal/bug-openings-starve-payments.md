# Openings of bulk connections starved calls and payments

Found by an independent model tester: `streams-11` and `streams-17`.

## Symptom

A port scan on 2 Mbit/s cost a call a quarter of its datagrams, and delayed payments by seconds. After an outage with
27,000 abandoned connection attempts, a payment waited 4.5 s.

## Cause

`Open` and `Close` of every class went straight into the control flow, which is in order, unpaced, and ahead of voice.

## Fix

While the control flow has a backlog, openings and refusals of video and bulk wait outside it, and leave in bulk's turns
of the pacer. In an outage, all openings wait. A flow that ends while it waits sends nothing.

Released peers require openings in the order of their identifiers. A waiting flow therefore has a provisional identifier,
and gets its final one when its opening leaves. The wire format and the handover state are unchanged; a handover first
releases all waiting messages.

During the scan, the call now loses nothing and the longest payment request takes 0.12 s. After the outage, the payment
takes 0.23 s (one run each, in namespaces).

## Cost

A burst of over about 40 video or bulk connections opens at the rate of bulk. Real-time UDP flows, and early-accepted
connections that have sent a byte, still open at once.

## Tests

The cases, and four tests of the flow table, from `scan_delays_neither_a_payment_nor_another_devices_opening` on.
