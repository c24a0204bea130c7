# Senders of small writes back off after an outage (open)

Found by an independent model tester: `streams-8` and `record-17`.

## Symptom

After an outage that fills a stream's socket, its sender stalls for up to as long again.

## Cause

The gateway locks the receive buffer. The advertised window assumes large segments, so small ones exceed the buffer and
are dropped inside the window. The sender then doubles its retransmission timeout, and a window update does not wake it.

## Attempts

These were tried on a plain socket pair over veth with Linux 7.3, a buffer of 128 KiB, and 18 senders of 1 to 8,000
bytes per write. None is in the product yet.

| receiver while it does not read | senders left with a dropped segment | largest buffer |
| --- | --- | --- |
| locked buffer, as now | 7 | 133 KiB |
| `TCP_WINDOW_CLAMP` of 8 KiB | 2 | 130 KiB |
| unlocked with `SO_BUF_LOCK` | 0 | 4.6 MiB |
| unlocked once the advertised window is under 16 KiB | 6 | 1.0 MiB |
| that, with the clamp | 0 | 1.1 MiB |

The last is the next step. It needs a smaller clamp to stay within 1 MiB, and must not slow a fast stream, which is
blocked most of the time.
