# Logs, disks and firewalls

## Logs

A worker wrote to standard error itself. A blocked pipe froze it, and after a write error the logging library printed that error to
standard error, which panics.

| option | decision |
| --- | --- |
| `O_NONBLOCK` on descriptor 2 | Rejected: the flag is shared with the parent process, and has no effect on files. |
| `tracing-appender` | Rejected: the flow log needs the same queue for unserialized events, and the thread must start after the signal mask is set. |
| One bounded queue type for both logs | Chosen. Operator commands still write directly, so their output keeps its order. |

The flow log is opened by its writer thread, because `open` blocks on a FIFO. An exit waits 1 s for each log.

## The state disk

A version was applied only after it was synced, so a full disk carried nothing. One option was an event for a failed write, which
a disk that hangs never sends. The tracker now applies a confirmed version at once, and only the acknowledgement waits for the disk.
That is safe because a start never trusts the disk alone: it waits for the store's confirmation.

The test with a read-only tmpfs found that the retry logged four lines a second, because each message held a new temporary name.
The admin socket is in the state directory too. It falls back to an abstract address, since the systemd unit permits no other
directory. Both ends then check the peer's user.

## Firewalls

Reading the rules cannot tell whether a packet passes, and does not see iptables-legacy. A probe packet would not come from the
LAN's interface. The gateway's table instead counts packets before and after all other chains of the input and forward hooks, and
reports an interval in which some entered and none left. It costs two more chains per input packet and four per forwarded one,
with one rule each; that cost was not measured. Before a start, `doctor` can only warn about a chain with `policy drop`.

## Readiness

A hub with a policy but no connector still carries nothing, so it notifies systemd when a connector's tunnel is up. At the first
installation hubs start before connectors, hence the limit of 5 s. A shop notifies at once: it must boot without an uplink.
