"""Traffic that the gateways do not proxy crosses their TUN devices as IP packets."""

import json
import sys
from pathlib import Path

import pytest
from lab_topology import write_quic_certificate

QUIC_PROGRAM = Path(__file__).parent / "applications/quic_digest.py"


def get_routed_bytes(lab):
    """The bytes that the shop's kernel has passed to its gateway's TUN device."""
    output = lab.run_program("shop-0", "ip", "-json", "-statistics", "link", "show", "nestgate0")
    return json.loads(output)[0]["stats64"]["tx"]["bytes"]


# A payload of 4,000 bytes needs IP fragmentation.
@pytest.mark.parametrize("payload_bytes", [56, 4000])
def test_ping_works_in_both_directions(lab, payload_bytes):
    # With a deadline, ping succeeds when it has `-c` replies.
    ping = ["ping", "-n", "-c", 5, "-i", 0.2, "-w", 20, "-s", payload_bytes]
    lab.run_program("lan-0", *ping, lab.application_address)
    lab.run_program("connector-0", *ping, lab.nodes["lan-0"]["addresses"][0])
    assert get_routed_bytes(lab) >= 10 * payload_bytes


def test_dns_query_is_answered(lab):
    lab.start_server(
        53,
        *("dnsmasq", "--no-daemon", "--conf-file=/dev/null", "--no-resolv", "--no-hosts"),
        *("--bind-interfaces", f"--listen-address={lab.application_address}"),
        "--host-record=stock.test,192.0.2.7",
    )
    initial_bytes = get_routed_bytes(lab)
    output = lab.run_program("lan-0", "dig", "+short", f"@{lab.application_address}", "stock.test")
    assert output.splitlines()[-1] == "192.0.2.7"
    assert get_routed_bytes(lab) > initial_bytes


def test_third_party_quic_transfers_intact_data(lab):
    port, byte_count = 4433, 5_000_000
    write_quic_certificate(lab.directory)
    program = [sys.executable, QUIC_PROGRAM, "--byte-count", byte_count]
    lab.start_server(port, *program, "server", lab.application_address, port)
    lab.run_program("lan-0", *program, "client", lab.application_address, port)
    assert get_routed_bytes(lab) > byte_count


def test_kernel_tcp_with_ecn_is_marked(lab):
    port = 9000
    lab.run_program("lan-0", "sh", "-c", "echo 1 > /proc/sys/net/ipv4/tcp_ecn")
    lab.start_server(port, "iperf3", "--server", "--one-off", "--port", port)
    options = ["--port", port, "--congestion", "cubic", "--bytes", "10M"]
    lab.run_program("lan-0", "iperf3", "--client", lab.application_address, *options)
    counters = lab.run_program("lan-0", "nstat", "--json", "--zeros", "--ignore", "--noupdate")
    assert json.loads(counters)["kernel"]["TcpExtTCPDeliveredCE"] > 0
