"""docs/configuration.md, `preserve_source`: with `false`, routed UDP and ICMP keep the device's
address.

Trigger: a connector with `preserve_source = false`, in a data centre that has no route to the
shops, which is what the setting is for (CHANGELOG.md). A device sends a DNS query, a SIP
request and an RTP datagram.
CONTROL=1 gives the data centre a route to the shops.
Expected: "With `false` they see this gateway's" address, so every request is answered.
Failure: only TCP and real-time UDP get the connector's address. The answers to DNS and SIP have
no route, and the device gets neither an answer nor an error.
"""

import atexit

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.cluster import PROCESS_IDS, build_topology, kill_gateway, launch_cluster
from harness.nodes import run_shell
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import open_socket


def exchange_datagram(port):
    with (
        open_socket("app", bind=(SERVER_ADDRESS, port), timeout=2) as server,
        open_socket("lan-1", timeout=2) as device,
    ):
        device.connect((SERVER_ADDRESS, port))
        device.send(b"request")
        source = server.recvfrom(99)[1]
        server.sendto(b"answer", source)
        try:
            return source[0], device.recv(99).decode()
        except OSError as error:
            return source[0], get_error_name(error)


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
edit_config("connector-1", "preserve_source = true", "preserve_source = false")
if not IS_CONTROL:
    run_shell("rt", "ip route del 10.128.0.0/10")
atexit.register(lambda: [kill_gateway(gateway) for gateway in PROCESS_IDS])
launch_cluster()
results = {
    name: exchange_datagram(port) for name, port in dict(DNS=53, SIP=5060, RTP=15000).items()
}
report_verdict(
    all(outcome == "answer" for _, outcome in results.values()),
    f"source at the server, and outcome: {results}",
)
