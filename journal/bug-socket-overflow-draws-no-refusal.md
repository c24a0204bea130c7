# Datagrams that overflow a gateway's socket draw no refusal (open)

Known from the boundaries of promise 3. The case is `overload-4`.

## Symptom

A shop was paused for 15 s beside 500 datagrams of 1,200 bytes a second. It refused about 3,650 when it resumed, and 3,860
drew no error. After a pause of 2 s it refused all.

## Cause

The kernel drops a datagram that does not fit into the socket's buffer, and only counts it. A refusal must quote the
datagram, so the gateway cannot send one afterwards.

## What no fix can do

A gateway that reads more slowly than datagrams arrive overflows any finite buffer. Only the kernel can refuse the rest,
and its errors are limited by `net.ipv4.icmp_msgs_per_sec`, which is 1,000 on most kernels. An excess above that rate
stays silent unless the operator raises this limit of the whole host.

## What a fix could do

Below that rate, a rule could reject a worker's datagrams once an element that the worker renews has expired, as the
rules do after a crash. That was not built. The element must survive each replacement of the table, and an earlier
release that takes over in a rollback would not renew it. Either mistake would refuse all calls of a healthy gateway.
