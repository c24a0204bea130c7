# A repeated staged push promoted a failing candidate, and an outage left it staged

An independent model tester found it (`operator-1`, `operator-6`, `operator-8`).

## How it showed

After an interruption, the same command promoted a candidate under which the canary failed. If the store was down at the
moment of the decision, the command exited and left the canaries on the candidate.

## Cause

The watch counts only faults that its first sample lacks, and that sample had the candidate's own. The promotion and the
rollback were tried once.

## Fix

A canary that has a candidate already counts as healthy before the push. A canary's failing payments or calls count at
the end in any case, because they outlast a rollback. The first fix reset the other shops too, for a fair comparison;
one shop that had long been offline then hid a failing canary (`backup-1`).

A shop whose hub missed the first sample is watched too. The decision is repeated for an hour; it recognizes its own
result, and follows a rotation of the key.

## Cost

On top of a staged version, a canary's old fault can cause a rollback. The next attempt then starts from an unstaged
version.

## Tests

`operator-1`, `operator-6`, `operator-8`, `faults_that_an_earlier_attempt_may_have_caused_count`.
