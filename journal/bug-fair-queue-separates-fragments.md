# The fair queue separated the fragments of a datagram

Found by an independent model tester: `retest-1`, `retest-3`. `23df9d0` has the first too.

## Symptom

Of bursts of 4,000-byte routed datagrams to 40 ports, 30% vanished with no fault and no error. With 28 ports and 1.5% loss,
one lost datagram in seven drew no error.

## Cause

The queue changed its flow after each 1,400 bytes, also within a datagram. Linux discards a datagram if over 64 other fragments
of its source come between two of its own (`net.ipv4.ipfrag_max_dist`), and the session had confirmed them all. The session
also remembers only 16 first fragments, and asked for no receipt for the later fragments of other datagrams.

## Fix

A flow whose next packet continues a datagram goes before all others, and pays for that in its later turns.

## Cost

Another routed flow of the class can wait for the rest of one datagram, unless it is sparse and overdue. Such overdue packets
can still come between fragments.

## Tests

The two cases, and `fragments_of_a_datagram_leave_together`.
