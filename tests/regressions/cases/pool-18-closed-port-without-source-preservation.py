"""A real-time datagram to a closed port draws an error, also with `preserve_source = false`.

Trigger: a device calls a closed port of a server, through a connector that does not preserve
sources. CONTROL=1 preserves them.
Expected: the device's connected socket gets ECONNREFUSED, as for routed UDP.
Failure: the connector's own socket gets the server's error, and nothing passes it on.
"""

from harness.case import IS_CONTROL, get_error_name, report_verdict
from harness.cluster import build_topology, launch_cluster
from harness.single_shop import SERVER_ADDRESS, edit_config
from harness.sockets import open_socket


def call_closed_port(port):
    with open_socket("lan-1", timeout=1) as device:
        device.connect((SERVER_ADDRESS, port))
        for _ in range(5):
            try:
                device.send(b"request")
                device.recv(99)
            except TimeoutError:
                continue
            except OSError as error:
                return get_error_name(error)
    return "no error"


build_topology(
    shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
if not IS_CONTROL:
    edit_config("connector-1", "preserve_source = true", "preserve_source = false")
launch_cluster()
results = {"routed": call_closed_port(5060), "real-time": call_closed_port(15000)}
report_verdict(set(results.values()) == {"ECONNREFUSED"}, f"the device got {results}")
