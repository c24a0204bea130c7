# Refusals took 2.8 s beside a datagram that is not real-time

Found by an independent model tester: `datagrams-9`.

## Symptom

A forward's lost datagram was refused after 2.83 s, and so were the real-time datagrams behind it.

## Cause

The wait for a receipt began at the age limit, which is 2 s for such datagrams, and outcomes are decided in sending
order.

## Fix

No datagram waits over 1.75 s from its departure, which covers three reports on a satellite link.

## Cost

A datagram that takes longer is refused although it may arrive.

## Tests

The case: 1.76 s.
