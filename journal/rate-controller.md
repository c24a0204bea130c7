# The rate controller

Superseded by `controller-state-machine.md`.

## Problem

Voice shares a FIFO in the modem with bulk, so the only way to keep it fast is to keep that queue nearly empty while the
link stays full. The starting rule was a window of `delivery_rate x (base_rtt + feedback_interval + queue_target)` plus a
coupling term. `controller-alternatives.md` compares it and others with the rule built here. This entry records how each
constant and special case came about.

Figures are simulated, one seed, unless labelled otherwise. "Voice" is the p99 added round trip. The rows are in the
order of the work, so a gain is against the row before it.

## First rule

An estimate of the share, a correction by the queue's error over two loop delays, and a window as a limit. On the
reference shop it gave 3.8 ms at 91% goodput. Every trap then needed an addition.

| symptom | cause | change | before | after |
| --- | --- | --- | --- | --- |
| 10% overhead | quinn reserves 8 bytes for a frame length, so each burst ended in a tiny packet | leave those bytes | wire/payload 1.102 | 1.069 |
| voice stall at fiber loss | three overdue packets take time | copy voice while feedback is overdue | 155 ms | 90 ms |
| starved beside Cubic | delay-based control yields for nothing | ignore a queue that does not respond; hold half the rate | 1.7 Mbit/s | 6.1 |
| 5% random loss | each loss counted as congestion | classify loss by whether it continues below capacity | 32% goodput | 85% |
| recorded LTE | capacity falls by 90% within one loop | caution (below) | 78 ms at 95% load | 23 ms at 68% |
| 85% load from a paced source | the queue is empty at the start of each burst, so the estimate grew to 108 Mbit/s on a 20 Mbit/s link | lower the estimate when a burst builds a queue | 4.9 ms | 1.8 ms |
| 1 Mbit/s link | the coupling term was 12 ms | cube root above 4 ms | 37 ms | 23 ms |
| 2 Mbit/s, 5 ms buffer, 3 ms jitter | the target exceeded the buffer, and the loss was booked as random | scale the whole target; test the sending rate, not the delivery rate | 75% of voice delivered | 99.8% |
| cameras on 4 Mbit/s LTE | frames of six packets build no queue at any rate, so the estimate crept 15 to 45% over the capacity | no doubling without a full backlog (alone: 18.1 ms); beside a call, growth also scales with the backlog's square | 24.9 ms | 12.4 ms |
| 10 ms jitter, stuck at 100 kbit/s | a late packet also lowers the rate sample, so averaging only "queued" samples is biased down | the queue stays empty for six packets | 0.6% load in one tuning | 99.7% |

## Shared upstreams

Three wrong guesses showed only with many shops.

- **Drains at random times.** One shop in 200 cannot empty a shared queue, so a shop that starts or changes hub behind a
  queue keeps a wrong base. On several machines, one of three shops took 50 of 60 Mbit/s and another got no byte for
  49 s. Drains now follow a phase of the hub's clock, which the runtime aligns with the wall clock. With 200 thin
  senders, voice fell from 47 to 24 ms. The three-shop case has a Jain index of 0.999 in the simulator.
- **A step in the delay is a route change.** With reports 100 ms apart, a ramp looks like a step, and half of the thin
  senders raised their base by 10 ms. A step must now exceed the steepest ramp that the controllers can cause.
- **A queue that does not respond is foreign.** Shops without a call have a looser budget. A shop with a call took their
  queue for foreign and raised its target above theirs, and they then did the same: the queue ratcheted to 50 ms, at a
  Jain index of 0.45 to 0.58. It now adopts exactly their budget: 0.96 to 0.98.

The foreign test also failed in three seeds of four after feedback became less frequent. Cubic's first losses restarted
the test when the rate was already at its minimum, from where it could not fall. The test now remembers the first rate:
1.8 Mbit/s became 5.2 to 6.0 on five seeds.

`thin-senders.md` continues with shops that get only a few packets per round trip.

## Progress at the minimum rate

On virtual machines whose network added up to 43 ms of jitter, rates fell to the minimum, and single bulk flows got no
byte for 30 to 120 s. Bulk had a sixteenth of 100 kbit/s, its flows took turns of a whole packet, and calls could use
the whole rate. Now elastic traffic sends one packet per 500 ms in any case, bulk earns a turn per second, and slow
flows share each packet. With 8 cameras on 0.5 Mbit/s, the longest stall of video fell from 4.2 s to 0.8 s.

## Real processes

The simulator gave 1.9 ms where namespaces on a loaded machine gave 20. The trace showed a target of 5 ms on a link
without jitter: scheduling noise and the sender's own bursts had been measured as jitter. A simulated shop and hub that
pause for 1.5 and 2 ms about 50 times a second reproduced a part of it.

| change | that simulation: upload, both directions |
| --- | --- |
| before | 6.3, 10.8 ms |
| low values weigh four times as much in the average spread | 5.1, 8.6 ms |
| "empty" is under 45% of the target, not 60% | 4.8, 8.1 ms |
| subtract the nominal burst from the spread | 3.7, 6.7 ms |
| failed: cap jitter by a low quantile of the queue delay | no gain, and a link with 10 ms of jitter fell to 2% load |

Then in namespaces, one run each on a loaded machine with the development profile, so the differences are indications:

| change | upload, both directions |
| --- | --- |
| the three changes above | 6.3, 9.8 ms |
| budget 0.8 ms instead of 1.2; a late timer's bursts are no jitter; one stall earns no burst | 5.7, 8.4 ms |
| wake-ups moderated at 150 us instead of 400 while CPU is spare | 4.6, 6.6 ms |
| not kept: no moderation under 30% utilization | 5.0, 8.1 ms |

The shorter cycle costs CPU at light load: 0.62 against 1.07 Gbit/s per hub core. Kernel receive timestamps would remove
the receiver's noise at its source, but AF_XDP has none, and they would hide an overloaded hub. They were not built.

## Caution

On the recorded LTE link no steady rule reaches 30 ms, because the data in flight when the capacity falls decides the
spike. The caution level rises while spikes take over 0.5% of the time. What it should reduce was found by search on the
`home3` trace, three seeds:

| full caution | voice | link load |
| --- | --- | --- |
| control the peak delay, slow the growth | 24 to 28 ms | 65 to 67% |
| also grow while the peak is under the whole target | 37 ms | 78% |
| also remove 43% of the feedback interval from the window (chosen) | 25 ms | 68 to 69% |
| the same with 70% | 20 ms | 60% |

The window is the better lever: it costs nothing until the capacity falls. On the Starlink trace, which was not used in
the search, a setting of 40% raised the load from 74 to 85%, and voice from 26 to 28 ms. The constants are fitted to one
trace all the same, and the first 60 s of that trace alone miss 30 ms. `noisy-hosts.md` has the later changes.
