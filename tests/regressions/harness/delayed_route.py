"""A route with added delay, which a case selects with an `ip rule`."""

from harness.case import wait_until
from harness.nodes import (
    NAMESPACE_PATHS,
    add_node,
    build_delay_line,
    connect_nodes,
    run_shell,
    start_process,
)


def add_delayed_route(delay_ms):
    """Packets that use table 100 of `net` return to it after `delay_ms`."""
    add_node("delay")
    connect_nodes("delay", "eth0", "172.30.1.1", "net", "return0", "172.30.1.254")
    ends = NAMESPACE_PATHS["net"], "delay0", NAMESPACE_PATHS["delay"], "in0"
    start_process("net", build_delay_line(), *ends, str(delay_ms), "100", "100")
    wait_until(lambda: "in0" in run_shell("delay", "cat /proc/net/dev"), 5)
    run_shell("delay", "ip addr add 172.30.2.1/24 dev in0; ip link set in0 up")
    run_shell("net", "ip link set delay0 up; ip route add default dev delay0 table 100")
