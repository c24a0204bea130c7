# An upgrade failed without a cause if the configuration exceeded 128 KiB

Found by an independent model tester: `upgrade-12`.

## Symptom

With 2,000 forwards, the new process took over, `upgrade` failed, and nothing watched the new process.

## Cause

The configuration passed through `exec` in one environment variable.

## Fix

It passes in a memory file. If `exec` fails, the command still gets an answer.

## Tests

The script, which also rolls such a configuration back.
