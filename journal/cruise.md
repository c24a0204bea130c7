# Cruise: no standing queue beside a call

Superseded by `controller-state-machine.md`.

## Problem

`real-lte` failed on an idle machine: the shop with fiber had 5.4 to 6.0 ms of voice delay, against a limit of 5 and 1.9
simulated. The recorded histories of those runs, split by direction (ms, three seeds):

| direction | least delay above the link's | median above that | p99 above that |
| --- | --- | --- | --- |
| down, which carries only the call | 0.4 | 0.3 to 0.4 | 1.9 to 2.2 |
| up, which is full | 0.5 to 0.6 | 1.6 to 1.7 | 3.1 to 3.5 |

In the run that was plotted, the first 90 s were clean, and the tail came in episodes that hit both directions. A 20 s copy gave
3.3 ms. So the tail is wake-up latency, and on an idle guest its likely source is the shared host. A call with no other traffic has the same
tail. The controller's part was the 1.3 ms by which the medians differ: the queue that it kept to know that the link is full.

The first guesses were wrong. The second link's gaps had no effect on the fiber, and the jitter estimate stayed near zero.

## Options

| option | verdict |
| --- | --- |
| A lower target | Not built. It gains 0.4 ms at most, and a target under the noise of the timestamps starves the sender. |
| Predict each voice packet, and hold bulk just before it | Not built. It would also remove the wait behind one packet, but the reports' least delay would no longer show the queue. |
| Kernel receive timestamps | Not built. They would clean the signal, but the delay that the call suffers is real. |
| Build the queue briefly, then send 0.5% under the proven rate for 24 loop delays | Chosen. |

A cruise starts only where the estimate has been within 3% for eight loops. It ends when a queue appears. If the queue does not
drain, other senders keep it and would take what the cruise leaves, so the next attempt waits for 100 loops.

## Results

Voice p99 in ms. The simulated columns are means of three seeds and differ only in the cruise. "Stalls" stop every gateway 30 times a
second for 0.3 to 20 ms (Pareto, shape 1.5; a scratch change to the simulator). The namespace column is one pair of simultaneous runs on a busy
machine, of `5091071` and of the code of `91576bf` without its longer drains, so it includes the changes of `noisy-hosts.md` and the batch time of `batching.md`.

| shop | simulated | simulated, with stalls | namespaces |
| --- | --- | --- | --- |
| three links, upload | 1.28 to 1.21 | 8.9 to 8.6 | 4.4 to 3.0 |
| 20 Mbit/s fiber, upload | 2.17 to 2.08 | 7.2 to 6.5 | 4.8 to 3.4 |
| 20 Mbit/s LTE, both directions | 3.98 to 3.47 | 16.4 to 14.8 | 9.9 to 7.3 |
| a call alone | | 5.3 | 2.8 and 2.2 |
| 3 Mbit/s LTE, both directions, about `bbd906b` | | | 21.1 to 13.7 |

The gain is small without noise, because the probes still take more than 1% of the time and so set the p99. With noise, the p99 is a
stall plus the usual queue, and that is now empty. The cost is 0.3 to 0.5 points of goodput, and more capacity is found up to 24 loops later.
