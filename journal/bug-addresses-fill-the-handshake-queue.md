# 64 flooding addresses kept shops from their hub

Known from [handshake-hardening](handshake-hardening.md), which a model wrote. The case is `overload-2`.

## Symptom

With 8,000 initiations a second from 80 addresses, a restarted shop connected after 5.3 s. With the same flood from one
address it took 0.4 s.

## Cause

Initiations with a cookie shared one FIFO of 4,096 entries, of which each address could hold 64. Once it was full, a
shop's initiation was dropped or waited 4 s.

## Fix

Each address has its own FIFO, and the hub serves them in round-robin order. A full queue still takes the first
initiation of up to 8,192 addresses. A flooding address now delays a shop by 1 ms, and the case takes 0.4 s.

## Cost and limits

The queue can hold about 12,000 initiations instead of 4,096. Gateways behind one address get one handshake per round.
A sender that receives at 8,192 IPv4 addresses or IPv6 /64 prefixes still fills the queue.

## Tests

The case; `new_address_waits_for_one_initiation_of_each_flooding_address`; `number_of_addresses_is_limited`.
