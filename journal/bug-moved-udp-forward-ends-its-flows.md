# A reload that moved a UDP forward ended its flows

Found by an independent model tester: `recovery-4`.

## Symptom

After a reload changed a UDP forward's `listen` from one address to `0.0.0.0`, the server's datagrams of an open flow
were all refused.

## Cause

The new process looked for a flow's listener by its exact address, and otherwise dropped the flow.

## Fix

It also accepts a listener that receives on the address and port to which the flow's client sends.

## Tests

The script.
