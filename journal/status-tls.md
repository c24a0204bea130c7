# TLS on the status port

## Problem

`init` gave each hub a status port on its private address, with a bearer token over plain HTTP. Anybody who could read
the data centre's network got the token, and with it every shop's status and history.

## Options

| option | result |
| --- | --- |
| Listen only on loopback. | `status --fleet`, staged pushes and diagnoses stop working by default. |
| Use the hub's key as its certificate. | `--remote` works while the store is down, and then knows no hub's key. Prometheus needs a certificate per hub. |
| Try TLS, and fall back to HTTP for hubs of 0.1.0. | An attacker who resets the handshake gets the token. |
| Derive the certificate from the token, and let the token's prefix select TLS. | Chosen. |

The chosen design adds no setting and has no downgrade. Tokens of 0.1.0 keep plain HTTP, so upgrades work in any order;
they have crossed the network in clear, and need a replacement anyway.

Every holder of the token, such as Prometheus, can imitate a status port. The certificate permits offline guesses of the
token, so the token must be random; that of `init` has 256 bits.

## Tokens of 0.1.0

They stayed in clear after every gateway was upgraded (`status-1`), although the upgrade needs no other step. Such a
token now derives a certificate too. The port tells TLS from HTTP by the first byte, so scrapers keep working, and a
command falls back only if the server closes the handshake or answers without TLS. That stops whoever only reads the
network. Whoever can reset the handshake still gets the token: a hub of an earlier release does exactly that, and must be
served. The prefix `ngtls1-` remains the operator's statement that no such hub is left.
