# Congestion signals: marks, explicit feedback, or both

## Problem

The outer layer measures each path, and the inner controller decides the rate. The signal between them can be a
congestion mark on packets, as in L4S, or the measurements themselves (`PathSignal`). Marks are standard and cost no
message. They carry one bit per packet, so the sender must search for the rate.

## Method

The alternatives are in commit `f045a35`, and the next commit removes them. `NESTGATE_VARIANT` selects one:

```sh
git checkout f045a35 && cargo build --release && pip install -r requirements.txt
python3 benchmarks/compare_alternatives.py controller main rule=marks rule=both,threshold=1 --trace-directory TRACES
```

Unless a row says otherwise, a case is one call and one greedy upload on one 20 Mbit/s, 60 ms link. Figures are
simulated, and are means of three seeds. They describe the controller of that commit; `docs/internals/sweeps.md` has current ones.
The `home3` trace is from Abbasloo, Yen and Chao, "Classic Meets Modern", SIGCOMM 2020.

## Options

- **Explicit feedback** (`main`): queue delay, delivery rate and loss in every report.
- **Marks alone** (`rule=marks`): the tunnel's egress marks the packets whose queue delay is over the budget, the jitter
  and one packet's time. The sender runs Prague: it cuts its window by half the average marked fraction, and adds one
  packet per round trip, or 1 ms of data after seven rounds without marks. It knows its RTT and its losses.
- **Marks, tuned** (`floor=0.5,increase=0.25`): a threshold half a packet lower and a quarter of the increase. Of
  twelve settings tried, these two changes did most for the delay of slow senders.
- **Both** (`rule=both`): explicit feedback, and marks cut the estimate as they cut Prague's window. The threshold is
  either the same as above or three budgets and two packets (`threshold=3,floor=2`), where marks are only a backstop.

The marked fraction is computed from each report's least and greatest delay, and not carried in QUIC's ECN counts, which
quinn does not give to a controller. Marks therefore arrive as early as explicit feedback does. They also keep the outer
layer's base-delay estimate, the loss classifier and the periodic drains. All of this favours marks. Marks set by the
network were not tried: the uplinks of the reference scenarios clear the ECN field.

## Results

Each cell is the voice p99 added delay in ms / goodput in percent. Headers take about 7%.

| case | explicit | marks | marks, tuned | both | both, backstop |
| --- | --- | --- | --- | --- | --- |
| 2 Mbit/s, 20 ms | 14.0 / 89.8 | 17.1 / 86.6 | 8.5 / 66.6 | 17.7 / 88.9 | 13.9 / 89.8 |
| 20 Mbit/s, 60 ms | 2.6 / 92.9 | 3.9 / 89.5 | 3.0 / 89.5 | 7.0 / 91.9 | 2.6 / 92.9 |
| 100 Mbit/s, 20 ms | 1.8 / 93.7 | 2.7 / 90.0 | 2.5 / 89.6 | 4.6 / 92.6 | 1.8 / 93.7 |
| 10 Mbit/s, 600 ms (link queue p99) | 25.6 / 93.1 | 25.4 / 86.2 | 21.7 / 91.5 | 66.5 / 91.2 | 25.6 / 93.2 |
| jitter 5 ms | 15.1 / 92.8 | 11.8 / 91.7 | 10.4 / 63.1 | 23.5 / 90.0 | 20.7 / 91.6 |
| loss 1% | 3.9 / 91.6 | 3.8 / 86.7 | 3.1 / 88.2 | 10.7 / 90.3 | 3.9 / 91.6 |
| buffer 5 ms | 2.5 / 92.9 | 3.8 / 89.3 | 2.9 / 89.5 | 4.3 / 92.0 | 2.5 / 93.0 |
| 20, 8, 20, 4 Mbit/s (settled) | 5.8 / 91.6 | 6.3 / 85.3 | 3.5 / 82.2 | 6.5 / 91.1 | 5.8 / 91.6 |
| wandering rate | 17.2 / 92.0 | 12.2 / 88.9 | 10.2 / 87.9 | 17.4 / 90.0 | 17.8 / 91.4 |
| `home3`, first 60 s | 39.8 / 36.8 | 30.4 / 32.4 | 20.8 / 14.2 | 33.8 / 31.8 | 38.8 / 35.3 |
| 20 shops, upstream cut to 30% (settled) | 11.0 / 88.1 | 51.0 / 86.1 | 16.9 / 86.7 | 10.4 / 88.1 | 10.3 / 88.1 |
| reference shop, three links | 1.9 / 93.5 | 3.2 / 90.8 | 2.9 / 90.5 | 5.3 / 92.1 | 1.9 / 93.5 |

In namespaces on one machine, one run each of the 20 Mbit/s, 60 ms case:

| explicit | marks | marks, tuned | both, backstop |
| --- | --- | --- | --- |
| 5.1 / 92.9 | 5.2 / 88.7 | 10.6 / 35.6 | 6.4 / 92.9 |

A first run of the last column was void, because the harness was late.

- **Explicit feedback against marks** gains 3 to 7 points of goodput on steady links and at rate steps, and 40 ms where 20
  shops share an upstream. There each shop's increase of one packet per round trip is a large part of its window.
- **Marks have the lower delay on unsteady links**: 3 to 5 ms less with jitter or a wandering rate, and 9 ms less on
  `home3`, for 1 to 4 points of goodput. Their sawtooth leaves the queue empty much of the time.
- **No one setting of marks serves all links.** The small increase that suits a shared upstream cannot outgrow the marks
  that jitter causes: goodput falls to 63% with 5 ms of jitter, and to 36% in the namespace run, where scheduling adds noise.
- **Adding marks to explicit feedback gains nothing.** At the common threshold, delay on steady links is 1.3 to 2.8 times
  as high. The likely cause: a cut empties the queue, which the explicit rule reads as spare capacity, so it overshoots.
  That is two controllers deciding one rate. As a backstop, marks gain at most 1 ms and cost 6 ms with jitter.

## What failed

Doubling Prague's fast increase in each clean round, to recover sooner at 600 ms, raised goodput there from 71% to 88% in
an early single run. It also raised that link's queue from 2 to 184 ms, and voice at 60 ms from 4 to 18 ms: without the
delay, the sender cannot tell how far it has overshot.

## Choice

Explicit feedback alone for the proxied traffic. Marks remain for routed IP flows, whose endpoints can be told in no
other way (`routed-queues.md`).
