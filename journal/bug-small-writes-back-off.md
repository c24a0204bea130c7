# Senders of small writes backed off after an outage

Found by an independent model tester: `streams-8` and `record-17`.

## Symptom

After an outage that filled a stream's socket, its sender stalled for up to as long again.

## Cause

The gateway's socket dropped segments inside its window. The sender then doubled its retransmission timeout, and a window
update did not wake it. There were two reasons:

- The window never closed. Linux never retracts a window, and rounds the rest up to the unit of the window scale in each
  ACK (`tcp_select_window`). With `tcp_rmem` of 32 MiB that unit is 1,024 bytes, so smaller writes never use it up.
- After large segments, the kernel offers up to 98% of the free buffer. Small ones need 15% more than their length even
  after the kernel has compacted them, and the buffer was locked.

## Fix

A window clamp of 1 MiB in the handshake makes the unit 16 bytes. Between reads the buffer is unlocked (`SO_BUF_LOCK`), so
the kernel enlarges it instead of dropping. If it has done so, the gateway locks it at 4/3 of the window, with a clamp of
2 KiB, which makes the kernel compact the segments. It unlocks it again for the last ones.

## Failed attempts

The first four ran on a plain socket pair over veth with Linux 7.3, a buffer of 128 KiB, and 18 senders of 1 to 8,000
bytes per write. All had the large window scale.

| receiver while it does not read | senders left with a dropped segment | largest buffer |
| --- | --- | --- |
| locked buffer | 7 | 133 KiB |
| `TCP_WINDOW_CLAMP` of 8 KiB | 2 | 130 KiB |
| unlocked with `SO_BUF_LOCK` | 0 | 4.6 MiB |
| unlocked once the advertised window is under 16 KiB | 6 | 1.0 MiB |
| small scale, always unlocked, autotuning reversed after each turn (`buffers-1`) | 0 | 8.3 MiB |
| the fix (`buffers-1`) | 0 | 156 KiB |

Autotuning opened the window to 500 kB within one turn. So the buffer is locked during each `read`.

## Cost

Two `setsockopt` calls per `read`, and a LAN window that is a quarter smaller: 96 to 768 KiB. Neither was measured.
Connections from before an upgrade keep their window scale, so their buffers can grow up to `tcp_rmem`. So can that of a
sender of under 16 bytes per ACK, and that of a paused gateway, which cannot compact.

## Tests

The two cases, and `buffers-1`, which counts the kernel's drops: 120 with `23df9d0`, and usually none now.

`buffers-1` is marked as open, because 4 of about 340 runs counted 1 to 5 drops. In the three that printed the counters, one was a
`TCPRcvQDrop`. The case does not say whether the shop was paused then. The cause is not traced, and no fix was tried.
