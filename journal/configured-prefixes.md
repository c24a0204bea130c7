# What a shop's `prefixes` mean, and what a host can know at boot

## Enrollment froze the services

`enroll` and `init` copy the services into `[intercept] prefixes`, so that the guard covers them on an empty disk. They
stayed intercepted for good, so a shop refused a former service that a later breakout rule allowed. Operators reserve ranges
with the same key, and the files of release 0.2.1 do not say which entry is whose.

| Option | Result |
| --- | --- |
| Ignore `prefixes` once a version is confirmed | The simplest. An upgrade would silently send each reserved range in clear. |
| A new key for the enrolled services | It repairs no existing file, and release 0.2.1 refuses the file after a downgrade. |
| The policy wins where it has spoken | Chosen. |

Once a version is confirmed, a shop no longer intercepts an entry that has been exactly a service's prefix, nor the
destinations of its group's breakout rules. It records the former in `service-prefixes.json`, at enrollment and with each
version. Until then, the whole list guards.

Two cases stay refused, which is the safe side: a service that was removed before the shop first ran this release, and one
whose record was lost with the disk. A breakout rule frees both. Cases: `prefixes-1`, `prefixes-2`.

## The host's own traffic before the first version (`guard-20`)

Claim: no gateway can both keep every service's traffic off the uplinks from boot, and let its host reach anything else.

Take two shops with equal files and an empty disk, and an application on the host that sends to the public address X. In
run A, the current policy makes X a service. In run B, it does not, and X is the captive portal, the VPN or the package
mirror without which this shop never reaches a hub. Until a hub answers, both hosts have received the same inputs, so they
treat the packet alike. If they send it, A leaks. If they refuse or hold it, B never gets a policy, and nobody can repair it
remotely. An old disk changes nothing: let the version that adds X be later than the disk. The same holds for a connector's
host and a shop that its disk lacks, with X a store member or a server that the store needs.

So the host needs the fact from elsewhere, and uses every source that it has: `prefixes`, the disk, the kernel's routes of an
earlier process, the packet's LAN source address, and that no private address is on the internet. What remains is stated in
docs/promises.md. `guard-20` expects both halves for one unknown address, so it stays an expected failure. `guard-22` checks that
either source of knowledge guards a public service while the host keeps the internet.
