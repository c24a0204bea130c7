# An ICMP error could have another shop's source address

Known from the [correctness review](correctness-review.md), which a model wrote.

## Symptom

A shop could send a data-centre host an ICMP error from any address, if it quoted a packet of an allowed flow.

## Cause

An error took all addresses of its flow from its quote.

## Fix

A connector drops a shop's error whose own source is in another shop's prefixes. Other addresses pass, because a router
within a shop can answer from a transfer network, and path MTU discovery needs its errors.

## Cost

None.

## Tests

`icmp_error_cannot_have_the_source_address_of_another_shop`, on the state machines. It was not reproduced on real
processes.
