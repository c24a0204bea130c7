# Bulk UDP that a pool passes on displaces calls

Found by an independent model tester: `journey-5`. It is open.

## Symptom

A static route leads 100 Mbit/s of bulk UDP to one connector, which passes it to one with a tenth of a core. Of another shop's call
through that one, 15% arrives upstream and 39% downstream. `23df9d0` fails only at 200 Mbit/s; the difference is not traced.

## Cause

A connector passes on all UDP as voice, so it fills the receiver's urgent queue.

## Failed attempts

A tunnel's receipt is one count that ignores overtaken packets, so each priority needs its own. In commit `fab817b4`, the owner's claim
said whether it routes the flow as bulk. Bulk had its own receipt, and an owner with a standing backlog dropped its excess. The case
passed 7 runs of 7, one of them at its limit. With the class alone, 92 to 96% of the call arrived upstream and 54 to 67% downstream.

That commit was undone, because a tester found two new bugs that need no fault:

- `closing-3`: fragments kept the priority of voice, and overtook their flow's whole datagrams, about 900 of 3,000.
- `closing-4`: the claim's class lasted for 5 s, so a call whose first datagram was unmarked lost about 218 of 400 datagrams.

A further attempt must take the class from each packet, and give a flow's fragments the same one.

Without receipts for bulk, its losses would be silent. A window on unconfirmed bulk would still let calls wait for 20 ms, the interval
of the receipts. Neither was coded.

## Tests

`journey-5` is marked as open. `closing-3` and `closing-4` pass.
