# A reset overtook the bytes of a slow reader

Found by an independent model tester: `streams-5`.

## Symptom

A receiver that read 20 kB/s and wrote one status byte got 135,600 of 300,000 bytes, and then a reset.

## Cause

After the sender's reset, a receiver that had written anything was reset after 2 s without a TCP acknowledgement. Linux
reopens a zero window only after about 64 KiB, so a slow reader looked stalled.

## Fix

The 2 s apply only to a receiver whose writes have filled its window, and which may thus be blocked. Any other that has
written gets its reset after 15 minutes without progress.

## Cost

A receiver that has written and never reads keeps its flow for 15 minutes. A gateway cannot see reads, so one that fills
its window and reads under 32 kB/s in another thread still loses the remaining bytes.

## Tests

The case, `abort_waits_for_a_reader_that_is_not_blocked` and `reset_reaches_a_writer_that_never_reads`.
