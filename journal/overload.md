# A worker without CPU time must not delay voice

Figures are from namespaces on one machine with 32 virtual cores, with builds that lack link-time optimization and runs of
4 to 5 s. Each is one run unless it gives a range. The same binary carried 3.1 and 4.5 Gbit/s in consecutive runs, so
small differences mean nothing. [baseline.md](baseline.md) has the alternating runs of the sum of these changes.

## Problem

With a saturated connector, voice took 182 ms at two fifths of `hub-share`, and 11 to 212 ms beside a single flow. The queue
was the connector's socket buffer, which is first in, first out. The hub reported it to the shops, but 140 shops with paced
sources need over 100 ms to yield. A trace of the single flow also showed its rate swinging between 0.3 and 8 Gbit/s,
ten times a second.

## Options

| option | verdict |
| --- | --- |
| A second socket for urgent packets, selected by a header bit and a `SO_REUSEPORT` program | Not built. GRO steers a batch by its first packet, and the least delay in a report would hide the other queue |
| Drop large packets before decryption | Not built. A large packet can hold voice and payments too |
| Empty the socket, handle voice and payments, and queue the rest in the process | Chosen. Reception and outer decryption are about a quarter of a connector's work |

## Steps

| change | own effect |
| --- | --- |
| The backlog, and a reported arrival time that includes the onward delay | Two fifths of `hub-share`: voice from 178 to 28 ms. The single flow still swung, and carried 2.5 to 4.0 Gbit/s |
| The signal is a quarter of the backlog's predicted delay, instead of its oldest packet's wait | Single flow: 4.0 to 4.9 Gbit/s, voice 5.0 to 5.7 ms |
| An iteration reads 1.5 MB instead of 256 KB, takes 4,096 epoll events instead of 256, and reads datagram sockets for 1 ms instead of 0.3 | One saturated hub worker under 32 uploads: from 37 to 15 ms. 640 shops of `failover-storm` on three connector workers: from 243 ms and 87% of the voice to 48 ms and 100% |
| The signal is capped at 60 ms | Not measured alone. On several machines, shops had refused 96% of their voice because a connector reported 880 ms |

The arrival time matters because the controller's estimate follows the delivery rate. Measured at the hub, that rate is the
sender's own, so each reduction fed the next. The gain matters because the signal takes two feedback intervals, and the
controller assumes one.

## Beyond the signal's range

With 10,000 shops on undersized connectors, on several machines, voice was protected but cameras received nothing for up to
40 s while their shops sent at the link's full rate. A capped delay does not respond to the sender, so the controller took it
for a foreign queue. The stall timer then restarted the subflows, which discarded what the backlog held. Reports now carry an
overload flag, which lowers the rate and stops that timer. That run was not repeated with the flag.

The local case is 340 shops of `failover-storm` on one connector worker, which 240 saturate. They offer 188 Mbit/s; more is catching up.

| version | payload, Mbit/s | longest stall, s | of payments and voice, ms | voice, ms |
| --- | --- | --- | --- | --- |
| before (two runs) | 175, 185 | 3.3, 1.0 | 1,248, 618 | 33, 31 |
| the overload flag | 199 | 2.3 | 1,138 | 37 |
| and 3 ms instead of 0.4 for writes to applications (two runs; rejected) | 129, 133 | 1.9, 1.4 | 69, 66 | 59, 57 |
| and instead a queue of turns for payments alone (two runs) | 163, 209 | 1.6, 1.7 | 61, 37 | 40, 33 |

The flag's own gain is within the noise here. Payments had waited behind the writes of a thousand cameras. That wait also
merges a camera's frames into one write, which is why serving every stream at once cost a third of the throughput.

A review found two faults in the flag: reports can be 2 ms apart, so the cuts compounded, and they also lowered the limit of
voice. There is now one cut in 80 ms, and voice keeps its rate. At 55% of `hub-share`, with one hub worker, builds without and with
the flag both carried all 1.85 Gbit/s, on 0.79 to 0.85 hub cores, with 18 to 29 ms of voice delay (two alternating runs each).

## Wrong guesses

- **Only the socket needs emptying.** The larger read alone made the 640 shops worse: 50% of the voice, and 97 instead of
  339 Mbit/s. Iterations grew longer, each still took 256 events, and the sockets of calls waited in epoll's queue.
- **The connector is the limit.** At 55% of `hub-share`, voice stayed at 122 ms although the connector's socket was empty and
  its iterations took under 8 ms. The queue was at the hub. With two hub workers, the same saturated connectors gave 25 ms.

## Left

A hub has no backlog, because forwarding is all its work. It relies on larger batches and on the senders' reaction.
Where voice and feedback alone fill a connector's core, nothing is left to postpone.
