# Datagrams between shops were lost without a refusal

Found by an independent model tester: `datagrams-10`.

## Symptom

With 8% loss toward both shops, 20 to 26 of about 240 lost datagrams drew no ICMP error.

## Cause

The connector confirms a datagram to the first shop before the second hop. A loss there becomes an ICMP error, which
returned as a routed packet: once, and without a receipt.

## Fix

Such an error travels on the control flow, which is reliable. That flow precedes voice, and a device in the second shop
can make errors too, so each confirmed datagram permits only one.

## Rejected

Confirming only after the second hop. The first shop would then wait for two receipts in a row, and refuse delivered
datagrams on slow links.

## Cost

A new control message, `DatagramError`. A shop of an earlier release gets the routed packet. The first shop's counters
still count such a datagram as delivered.

## Tests

The case.
