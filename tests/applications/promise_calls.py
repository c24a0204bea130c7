"""Both ends of a call on plain UDP sockets: one datagram every 20 ms in each direction.

Usage: promise_calls.py GATEWAY ADDRESS. GATEWAY names the shop beside this program, or "server",
and ADDRESS is the applications' address.
"""

import errno
import select
import socket
import struct
import sys
import time
from contextlib import suppress

from promise_common import STOP_PATH, Port, generate_bytes, log_event, raise_priority

DATAGRAM_BYTES = 172
HEADER_BYTES = 32
INTERVAL_S = 0.02
# The server stops sending to a shop that has been silent for this long.
PEER_TIMEOUT_S = 10
# A wake-up that is later than this is logged as harness error.
LATENESS_THRESHOLD_S = 0.002
# Large enough that this program's own socket drops nothing.
RECEIVE_BUFFER_BYTES = 32 << 20
# Linux constants that the socket module lacks.
IP_RECVERR, SO_RCVBUFFORCE, SO_TIMESTAMPNS = 11, 33, 35


class CallEndpoint:
    def __init__(self, gateway: str, address: str) -> None:
        self.gateway = gateway
        self.is_shop = gateway.startswith("shop")
        self.socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
        self.socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, RECEIVE_BUFFER_BYTES)
        self.socket.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
        self.socket.setblocking(False)
        # The address and the expiry time of each shop's call.
        self.peers: dict[str, tuple[tuple[str, int], float]] = {}
        if self.is_shop:
            self.peers[gateway] = ((address, Port.CALL), float("inf"))
        else:
            self.socket.bind((address, Port.CALL))

    def send_datagrams(self, sequence: int) -> None:
        for shop, (address, expiry) in self.peers.items():
            if time.monotonic() < expiry:
                data = create_datagram(shop, self.gateway, sequence)
                start = time.time()
                while not self.try_send(data, address):
                    pass
                log_event("datagram_sent", start=start, **parse_header(data))

    def try_send(self, data: bytes, address: tuple[str, int]) -> bool:
        """A failure reports an earlier datagram's ICMP error, which is also in the error queue."""
        try:
            self.socket.sendto(data, address)
        except OSError:
            return False
        return True

    def read_socket(self) -> None:
        try:
            quoted, control, _, _ = self.socket.recvmsg(2000, 512, socket.MSG_ERRQUEUE)
        except BlockingIOError:
            with suppress(OSError):
                self.receive_datagram()
        else:
            error = errno.errorcode[struct.unpack_from("I", control[-1][2])[0]]
            log_event(
                "datagram_refused", time=parse_time(control), error=error, **parse_header(quoted)
            )

    def receive_datagram(self) -> None:
        data, control, _, peer = self.socket.recvmsg(2000, 64)
        shop, sender, sequence = data[:HEADER_BYTES].decode().split()
        expected_shop = self.gateway if self.is_shop else shop
        log_event(
            "datagram_received",
            time=parse_time(control),
            source_address=peer[0],
            is_intact=data == create_datagram(expected_shop, sender, int(sequence)),
            **parse_header(data),
        )
        if not self.is_shop:
            self.peers[shop] = (peer, time.monotonic() + PEER_TIMEOUT_S)


def create_datagram(shop: str, sender: str, sequence: int) -> bytes:
    header = f"{shop} {sender} {sequence}".ljust(HEADER_BYTES)
    return header.encode() + generate_bytes(header, DATAGRAM_BYTES - HEADER_BYTES)


def parse_header(data: bytes) -> dict[str, object]:
    shop, sender, sequence = data[:HEADER_BYTES].decode().split()
    return {"shop": shop, "sender": sender, "sequence": int(sequence)}


def parse_time(control: list[tuple[int, int, bytes]]) -> float:
    """Returns the kernel's receive timestamp, which does not depend on when this program reads."""
    seconds, nanoseconds = struct.unpack("qq", control[0][2])
    return float(seconds + nanoseconds / 1e9)


def send_single_datagram(address: str) -> None:
    """Opens a flow that the gateways must expire by themselves."""
    with socket.socket(socket.AF_INET, socket.SOCK_DGRAM) as endpoint:
        endpoint.sendto(b"query", (address, Port.SINGLE_DATAGRAM))


def main() -> None:
    gateway, address = sys.argv[1:]
    raise_priority()
    endpoint = CallEndpoint(gateway, address)
    print("listening", file=sys.stderr, flush=True)
    sequence, deadline = 0, time.monotonic()
    while True:
        if not STOP_PATH.exists():
            endpoint.send_datagrams(sequence)
            if endpoint.is_shop and sequence % 50 == 0:
                send_single_datagram(address)
        sequence, deadline = sequence + 1, deadline + INTERVAL_S
        while select.select([endpoint.socket], [], [], max(0, deadline - time.monotonic()))[0]:
            endpoint.read_socket()
        if (lateness_s := time.monotonic() - deadline) > LATENESS_THRESHOLD_S:
            log_event("harness_late", start=time.time() - lateness_s)
            deadline = time.monotonic()


if __name__ == "__main__":
    main()
