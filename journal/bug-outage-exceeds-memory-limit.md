# An outage of many shops exceeded the memory limit, and reset flows

Known from [isolation](isolation.md), and reproduced as `buffers-2`.

## Symptom

With `memory_limit_mb = 32` and 448 streams of 14 shops that fill during an outage, a connector reset 242 flows. By the same
accounting, about 1,500 idle streams turned off the schedule that takes over a closed sender's bytes in an outage.

## Cause

Each socket offered a window for 128 KiB from its handshake, which TCP cannot retract, and counted only once it was full.
Each stream also took 128 KiB into the process. Usage was measured per session every 2 MiB, so many sessions passed the limit
together.

## Failed attempts

Sessions in an outage published what their streams could still take, and windows fell to 32 KiB. That lowered a stream's
224 KiB to 128, but only after the outage was detected.

A first buffer of 16 KiB offered under ten segments. A sender that wrote 9,601 bytes and reset its connection then lost 81
of them, which `reset_follows_the_bytes_before_it` caught.

## Fix

- The handshake offers a window of 15 KiB, whose buffer counts from the admission. The buffer is set and unlocked again,
  because a locked one would also select the window scale. It grows only while the budget has room.
- Each growth of a session's buffers is published at once, and each read consults the sum. A stream without recent
  deliveries gets 320 KiB, 32 KiB or 2 KiB. That needs no detection of the outage, and a healthy stream still earns its window.
- Memory beyond an owner's share does not count against the others. They would otherwise crawl at 2 KiB, and never cause the
  eviction that frees it.
- The memory of a session in an outage causes no eviction.

The case now ends with 10 MB in the process, 5 MB in the sockets and no reset.

## Cost

- An idle stream counts as 24 KiB instead of 4, so the default limit admits about 25,000 streams of video and bulk.
- Beyond about 1,000 streams that have written bursts, or 2,500 of any kind, a new stream's LAN window stays at 7 to 15 KiB
  until its first deliveries. Beyond about 8,000, its window across the tunnel starts at 32 KiB. These figures are calculated.
- A stream that was idle for 8 s starts again with the first window.

## Tests

The case, `streams_that_fill_before_an_outage_is_detected_stay_within_the_limit`, `outage_causes_no_eviction_in_any_session`
and `writer_beside_idle_streams_or_after_urgent_bytes_continues_in_an_outage`.
