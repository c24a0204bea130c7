# A status token of release 0.1.0 stayed in clear

Known from [the design](status-tls.md), which had accepted it. The case is `status-1`.

## Symptom

After every gateway was upgraded, the operator's commands still sent a token of 0.1.0 over plain HTTP.

## Cause

Only a token with the prefix `ngtls1-` selected TLS, and an upgrade changes no token.

## Fix

Such a token now derives a certificate too. The port tells TLS from HTTP by the first byte, so scrapers keep working. A command
falls back to HTTP only if the server closes the handshake or answers without TLS.

Whoever can reset the handshake still gets the token, because a hub of an earlier release does the same.
[The design](status-tls.md#tokens-of-010) has the reasons. The prefix ends that fallback.

## Tests

`status-1`.
