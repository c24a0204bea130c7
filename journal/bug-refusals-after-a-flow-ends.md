# Refusals were rate-limited from 3 s after a flow's end

Known from the boundaries of promise 3. The case is `overload-3`.

## Symptom

With `preserve_source = false`, a server sent 2,500 datagrams a second to the port of an ended flow. 12,500 of 20,000
drew an error.

## Cause

The gateway closed the flow's socket 3 s after its end, although the server still sent. The kernel then answered, within
`net.ipv4.icmp_msgs_per_sec`. The gateway already disables the kernel's limit per host.

## Fix

The socket stays open, and refuses each datagram, until none has arrived for 3 s.

## Cost and limits

A worker keeps up to 4,096 such sockets for as long as their applications send. An application that resumes after over
3 s of silence, or after an upgrade of the gateway, gets the kernel's errors, as from any host with a closed port.

## Tests

The case.
