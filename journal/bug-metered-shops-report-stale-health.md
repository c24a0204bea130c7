# The health of a shop with a metered uplink was minutes old

An independent model tester found it (`console-10`, `console-11`, `console-12`, and a lead).

## How it showed

- An idle shop on a metered uplink was `failing` for two minutes after each start.
- The loss of one packet hid a change of its health for as long.
- A metered backup that had lost its link counted as up for 150 s.
- A shop with only a metered uplink was `offline` up to 150 s after its cut.

## Cause

Such a shop queries early only if its report has changed, but parts of the report were computed only at a query. A
report counted as delivered when it was sent. The hub judged an uplink only by its own probes, which are 150 s apart on a
metered one, and the shop ignored the state of the interface.

## Fix

Every run of the control loop computes the whole report. A changed report goes with each query until one is answered.
The report lists the uplinks that have been down for 2 s. A change of an interface's carrier causes a ping. A hub probes
metered paths after 4 s if the shop is silent on all paths, which a working shop never is.

## Limits

A silent cut of an unused metered uplink shows with its next keepalive, within 72 s. A ping and its answer every 2 s would
take over 150 MB a month, and the promised idle use is 20 MB.

## Cost

Four bytes in each report. An idle shop sends one more report when a failed payment or a loss of voice stops being recent.

## Tests

The three cases, and `crates/node/tests/cluster/health.rs`.
