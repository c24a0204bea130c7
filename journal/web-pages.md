# The fleet's web pages

## Options

| option | verdict |
| --- | --- |
| each hub serves the pages | A hub knows only its own shops, and would render on the host that relays voice. |
| a script in the browser that fetches every hub's status | tens of megabytes for 10,000 shops, and names would need escaping in a second language |
| a command that samples the hubs every 5 s, and renders HTML | **Chosen.** It shares the ranking with `status`. `maud` escapes every value, and the content security policy forbids scripts. |

## Load time

Chromium's navigation timing, 20 loads each, with a development build. The browser, the server and the gateways shared three cores of a busy machine.

| page, with 10,000 shops | median | longest |
| --- | --- | --- |
| fleet | 98 ms | 134 ms |
| 200 shops | 138 ms | 198 ms |
| search | 113 ms | 146 ms |
| one shop, with 126 MB of history on each of two hubs | 259 ms | 425 ms |

10,000 connected shops need about 20 cores. So in the first three rows two servers replay one real shop's status under 10,000 names.
A page is rendered from the last sample, so the hubs' speed does not enter those rows.

## What the browser found

- `WWW-Authenticate: Basic realm="nestgate", Bearer` is valid, but Chromium did not log in with it. The header now names one scheme.
- Long names pushed the cause of a fault off the screen. It now follows the health.
- A healthy shop had an `offline` event; see [reported-figures](reported-figures.md).

## The package rollout

The first recipe had one apt repository per release, and a link per shop. In a private apt root, the upgrade worked and the return did not:
apt ignores an index that is older than the one it has. The recipe now signs a ring's index anew for each change; four changes up, down
and between rings then installed the expected version of a dummy package. The hourly job's `systemctl` line was not run, for lack of systemd.
