"""An allow rule connects two shops, and `explain` gives the verdict that the flow really gets.

Trigger: the connector has `preserve_source = false`, and an access rule allows flows between the
shops. There is no fault.
Expected: TCP passes between the shops, as UDP does.
Failure: each connect() gets ECONNREFUSED, although `explain` allows the flow.
CONTROL=1 keeps `preserve_source = true`.
"""

import socket
from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, report_verdict
from harness.cluster import build_topology, get_lan_address, launch_cluster, run_operator_command
from harness.single_shop import edit_config
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread

ADDRESS = (get_lan_address(2), 9100)
ACCESS_RULE = (
    '\n[[segment]]\nname = "lan"\n\n[[access]]\naction = "allow"\nfrom = ["lan"]\nto = ["lan"]\n'
)


def answer_queries(server):
    while True:
        server.sendto(*server.recvfrom(999))


build_topology(
    shop_count=2, hub_count=2, connector_count=1, has_etcd=False, has_lte=False, has_delay=False
)
with Path(RUN_DIRECTORY, "d/policy.toml").open("a") as policy:
    policy.write(ACCESS_RULE)
exit_code, output = run_operator_command("policy push policy.toml")
assert exit_code == 0, output
if not IS_CONTROL:
    edit_config("connector-1", "preserve_source = true", "preserve_source = false")
launch_cluster()
start_echo_server("lan-2", ADDRESS)
start_socket_thread(answer_queries, open_socket("lan-2", bind=ADDRESS))
exit_code, output = run_operator_command(
    f"explain --from {get_lan_address(1)} --to {ADDRESS[0]}:{ADDRESS[1]}"
)
assert exit_code == 0, f"set-up failed: {output}"

has_udp = is_echoed("lan-1", ADDRESS, socket.SOCK_DGRAM, timeout=5)
has_tcp = is_echoed("lan-1", ADDRESS, timeout=5)
report_verdict(
    has_tcp and has_udp, f"explain allows the flow; TCP passes: {has_tcp}; UDP: {has_udp}"
)
