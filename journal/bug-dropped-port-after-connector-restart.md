# A dropped source port just after a connector's restart stalls flows for 3.04 s

Found by the fuzzer, on seeds 70,000 to 77,999 of the family `overlap`: `overlap-3`. It is open.

## Symptom

In seed 70125 the only uplink has an RTT of 392 ms, and reaches one hub. The connector restarts, and 0.1 s later the carrier
drops the shop's source port. `15bf27c` has the same stall. It was not traced, and no fix was tried.

## Tests

The case, which is marked as open.
