"""Logs every IP packet on a shop's uplinks that shows an application's address or payload.

Run it in the shop gateway's network namespace.
"""

import re
import socket
import sys

from promise_common import log_event, raise_priority

# Linux constants that the socket module lacks.
ETH_P_ALL, ETH_P_IP = 0x0003, 0x0800
# The start of a call's datagram, and of a stream.
PAYLOAD_PATTERN = re.compile(rb"shop-\d+ (shop-\d+|server) \d|\d+\.\d+\.\d+\.10:\d{4}")
# The lab's applications are in 172.16.0.0/16.
APPLICATION_PREFIX = bytes([172, 16])
LOG_INTERVAL_PACKETS = 1000


def is_clear_text(packet: bytes) -> bool:
    source_prefix, destination_prefix = packet[12:14], packet[16:18]
    is_unencapsulated = APPLICATION_PREFIX in (source_prefix, destination_prefix)
    return is_unencapsulated or PAYLOAD_PATTERN.search(packet) is not None


def main() -> None:
    raise_priority()
    sniffer = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(ETH_P_ALL))
    print("listening", file=sys.stderr, flush=True)
    packet_count = 0
    while True:
        packet, (interface, protocol, *_) = sniffer.recvfrom(1 << 16)
        if interface.startswith("wan") and protocol == ETH_P_IP:
            packet_count += 1
            if is_clear_text(packet):
                log_event("clear_packet", interface=interface, start_hex=packet[:80].hex())
            if packet_count % LOG_INTERVAL_PACKETS == 0:
                log_event("packets_inspected", total=packet_count)


if __name__ == "__main__":
    main()
