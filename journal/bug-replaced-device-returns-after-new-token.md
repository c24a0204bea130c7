# A replaced device returns after a rollback and a new token

Script: `runbook-2`. It was [fixed later](store-hash-chain.md#a-replaced-device-returned-runbook-2).

## Found by

An independent model tester.

## Symptom

A new device enrolled, which revoked the old one's key. The store was rolled back, and the operator saw an unused token and
issued another. The hub that had seen the enrollment kept the old key revoked, but every other client served it.

## Cause

Only the claim proves that revocation, and clients ignore the claim of a token that an intact-looking store has withdrawn.

## Why it is not fixed

The hub could write the claim as a proof, and the others could take just its revocation. But they cannot tell these runs apart:

| run | the claim | promise |
| --- | --- | --- |
| A | enrolled a device before a rollback that nobody has noticed | SHOP-7: the old key must stay revoked |
| B | is forged by a stolen hub from a token that the operator has withdrawn; no rollback | TRUST-3 and SHOP-5: it must change nothing |

The store, the operator's files and the proof are equal in both, because nothing that the operator has signed shows when a claim
was made. Accepting it would let a stolen hub revoke a working shop for good with any leaked old token. Ignoring it leaves the
state that the operator saw when issuing the new token, whose use revokes the old key again, as does `shops revoke`. No code was
tried. [The enrollment itself](bug-merge-loses-unsigned-enrollment.md) is lost for the same reason.

## Tests

The case, which is expected to fail.
