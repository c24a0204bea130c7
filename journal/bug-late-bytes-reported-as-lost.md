# The lab reported late bytes as lost

Found in the project's own void runs ([overload](overload.md), [second release](second-release-checks.md)); it had no
script.

## Symptom

Invariant 2 counted `lost_bytes` in runs on too few cores.

## Cause

The run ended after 10 s without a read. In both reproductions the lab's own threads were later than that, so the run
ended while hosted shops had yet to handle their input.

## Fix

The 10 s start again whenever a thread of a gateway or of the lab has waited for a core for most of a second, by the
kernel's scheduler statistics. If that lasts until the limit of 300 s, the bytes count as late. The table also includes the
[pause of late hosted shops](bug-collapse-on-too-few-cores.md). It has one run each, with the traffic of `failover-storm`.

| case | before | after |
| --- | --- | --- |
| 320 shops on 3 cores, a hub crashes | 80 `lost_bytes`; harness 11 s late | none; the drain ended by itself after 150 s |
| 350 shops on 2 cores, a connector's upgrade | 454 `lost_bytes`; harness 14 s late | none; the drain ended by itself after 250 s |

In the later runs every accepted byte arrived, or its sender got an error. `hub-share` was not run again. Its 34
`lost_bytes` have another probable cause, which [overload](overload.md#three-faults-of-the-limits) describes.

## Cost

A run with open flows and a lasting shortage takes up to 300 s longer.

## Tests

`invariant_2_tells_lost_bytes_from_late_ones`, and the unit tests of `os/cpu_shortage.rs`.
