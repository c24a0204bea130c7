# Taking the lab out of the measurement

Figures are from namespaces on one idle machine with 32 virtual AMD EPYC cores, without link-time optimization.

## Problem

Shop processes with their namespaces and generators took 24 of 32 cores in `failover-storm` ([lab-cost.md](lab-cost.md)). Nobody could
tell whether a failure was the product's or the lab's.

## Hosted shops

| option | verdict |
| --- | --- |
| Many shops per process, each with its real event loop and sockets | Not built. Half of the cost is each namespace's kernel state, which would stay |
| State machines inside the emulator's threads | Not built. A busy shop would delay the deliveries to the hub, whose timing is what is measured |
| The simulator's shop in threads of its own, joined to the emulator by mailboxes | Chosen |

A shop runs behind the clock, three times per upward delay of its fastest uplink. Its events keep their exact times, and the link's delay hides the lag.
The threads can therefore have the lowest priority. Their lateness was invisible at first: the hub's rate cap moves a late packet's time forward, so
starved threads showed as 134 ms of voice delay in a run that was 2.4 ms late. They now record it themselves.

Two fifths of `hub-share`, two workers per gateway, 8 s; three alternating runs, with the data path before its redesign:

| | all 140 shops as processes | 8 processes |
| --- | --- | --- |
| packets/s at the hub | 154,364 to 154,694 | 154,157 to 154,392 |
| hub cores | 1.16 to 1.21 | 1.15 to 1.20 |
| connector cores | 2.80 to 2.92 | 2.59 to 2.82 |
| packets per batch: hub receives; sends | 1.42 to 1.43; 3.47 to 3.54 | 1.40 to 1.41; 3.51 to 3.82 |
| connectors receive; send | 10.3 to 13.3; 7.0 to 8.8 | 5.6 to 6.5; 5.6 to 6.4 |
| voice in the hub at p99, ms | 1.5 to 6.9 | 0.53 to 0.64 |
| voice, worst shop, ms | 17 to 36 | 15 to 18 |

Everything agrees within 10% except the batches on the leg. The likely cause is in the last rows: beside 140 processes, gateways wait for cores, and collect more per turn.
A hosted shop lacks the runtime's socket code, so its memory, its kernel TCP and its delayed reads are measured only in the processes.

## Control stream and residence time

A control stream through the links' queues would take capacity from small scenarios, and would count queues that the gateways cause as the harness's.
The probes therefore take only the base delays, through the same threads and the same datagrams between machines. That is the stricter baseline.
Unlike lateness, it is sampled evenly in time: on real machines it showed 59 ms at p99 where packets showed 5.9 ms, because senders stop during a stall.

Residence time comes from the gateways, since the emulator cannot recognize encrypted voice. It omits a datagram's wait for its pacer.

## The checker

- A late harness passes if nothing fails and 99% of the scheduled datagrams and paced bytes were offered, flow by flow.
- Invariant 2 has `lost_bytes` and `late_bytes`. The run goes on while bytes arrive within 10 s of each other, for at most 300 s.
  All 239 violations of the collapsed `hub-share` were late, and none was lost.

Both changes had an independent model review. It found one gap: an acknowledged byte that was first read after `drain_s`, on a flow with a timely
error, had failed before and now passed. It counts as late again, with a test.

The verdict keeps the word `VOID`: the scenario format defines it, scripts match it, and "invalid" already names a bad file with the same exit status.

## On a contended host

In one benchmark the virtual cores waited for their host for 57 to 67% of the time that they ran. `hub-share` then carried 0.92 Gbit/s with the harness
336 ms late. `failover-storm` had the harness 4.6 s late, stalls of 20 s in the hosted shops, and 3 resets in one shop. Hosted runs need the whole of their 32 cores.
A repetition met the same contention (39 to 57%), with 0.44 Gbit/s and stalls of 17 s. These were the only hosted runs at full size with the new congestion controller,
so they do not exclude a regression since the valid runs.

## Equal cores for both kinds

The batches differed because the two kinds of run scheduled the data centre differently. Hosted runs reserved its cores. Beside pinned shop processes, hubs and connectors
shared theirs with emulator threads of higher priority. A preempted worker measures a higher utilization, lengthens its cycle, and sends larger batches. Both now reserve cores.

Cells are the difference of hosted from all-process runs, from `benchmarks/compare_hosted_shops.py` on shared hosts.

| | hub cores | connector cores | hub's sent batch | connector's received batch | connector's sent batch |
| --- | --- | --- | --- | --- | --- |
| before, one pair | -23% | -13% | +19% | -51% | -24% |
| reserved cores, one pair on the same host | -4% | -1% | -3% | -22% | -10% |
| a later build on a quieter host, one pair | -4% | -3% | -2% | -9.5% | -0.5% |
| medians of three pairs there, before the last changes to a connector's batching | -1.4% | +0.6% | -0.8% | -12.3% | -0.2% |

The remaining difference follows the host's noise: the control stream had about 2.9 ms beside 140 processes and 1.3 ms with hosted shops. That is a correlation, not a proof.
