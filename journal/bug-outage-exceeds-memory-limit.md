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

Counting every enlarged socket in full made the limit hard, and an independent model tester found three regressions in it.
40 idle connections held another shop's download to 5.4 instead of 86 Mbit/s (`audit-7`), and with more of them its bulk was refused (`audit-8`). After an upgrade with 6,000 idle
connections, all bulk was refused, and a small limit reset some (`audit-1`). Such a buffer now counts only in an outage, and
only against sessions in one. An empty socket causes no eviction.

## Fix

- The handshake offers a window of 15 KiB, whose buffer counts from the admission. The buffer is set and unlocked again,
  because a locked one would also select the window scale.
- Each growth of a session's buffers is published at once, and each read consults the sum. A stream without recent
  deliveries gets 320 KiB, 32 KiB or 1 KiB. That needs no detection of the outage, and a healthy stream still earns its window.
- Memory beyond an owner's share does not count against the others. They would otherwise crawl at 1 KiB, and never cause the
  eviction that frees it.
- The memory of a session in an outage causes no eviction.

The case now ends with no reset, within the limit.

## Cost

- An idle stream counts as 24 KiB instead of 4, so the default limit admits about 25,000 streams of video and bulk.
- Above a sixteenth of the limit, or about 2,000 streams, a new stream's LAN window stays at 7 to 15 KiB until its first
  deliveries. These figures are calculated.
- A stream that was idle for 8 s starts again with the first window.

## What remains

A socket that a fast transfer has enlarged keeps its window. If many fill at once, they exceed the limit (`buffers-4`). That
resets no flow once the outage is detected, which takes up to 2 s. Shrinking the buffer of an idle socket was rejected on paper:
the kernel would drop segments within the offered window, as in `buffers-1`, and the sender would back off for seconds.

## Tests

`buffers-2`, `audit-1`, `audit-7`, `audit-8`, `streams_that_fill_before_an_outage_is_detected_stay_within_the_limit`, `outage_causes_no_eviction_in_any_session`
and `writer_beside_idle_streams_or_after_urgent_bytes_continues_in_an_outage`.
