"""Both ends of payments, file transfers and policy probes on plain TCP sockets.

Usage: promise_streams.py GATEWAY ADDRESS PEER_ADDRESS... GATEWAY names the shop beside this
program, or "server". It listens on ADDRESS, and connects to each PEER_ADDRESS.
"""

import itertools
import socket
import struct
import sys
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import lru_cache, partial

from promise_common import (
    PROBE_PORTS,
    SERVER,
    START_PATH,
    STOP_PATH,
    Port,
    generate_bytes,
    log_event,
    raise_priority,
)

# A connection starts with its client's address, because the server can see another port.
HEADER_BYTES = 24
BLOCK_BYTES = 4096
SOCKET_BUFFER_BYTES = 64 * 1024
PAYMENT_BYTES = 400
PAYMENT_INTERVAL_S = 0.1
RECONNECT_DELAY_S = 0.25
READ_LOG_INTERVAL_S = 0.1
PROBE_INTERVAL_S = 0.03
PROBE_TIMEOUT_S = 1


class Stream:
    """One end of a connection. Its bytes derive from the client's address and their offset."""

    def __init__(self, connection: socket.socket, port: int, source: str | None) -> None:
        """Only the client knows `source`; the server reads it from the connection."""
        self.connection, self.port, self.source = connection, port, source or ""
        self.side, self.peer_side = ("client", "server") if source else ("server", "client")
        self.sent_bytes = self.received_bytes = 0
        self.last_log_time = 0.0
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, SOCKET_BUFFER_BYTES)

    def run_application(self, application: Callable[["Stream"], None]) -> None:
        try:
            application(self)
        except OSError as error:
            self.log_event("error", cause=str(error))
            # What is in the receive queue was delivered.
            with suppress(OSError):
                while self.connection.recv(1, socket.MSG_PEEK | socket.MSG_DONTWAIT):
                    self.receive_bytes(BLOCK_BYTES)
        self.log_event("close", total=self.received_bytes)

    def send_header(self) -> None:
        self.sent_bytes = self.connection.send(self.source.encode().ljust(HEADER_BYTES))

    def receive_header(self) -> None:
        header = self.connection.recv(HEADER_BYTES, socket.MSG_WAITALL)
        self.source, self.received_bytes = header.decode().strip(), len(header)

    def send_bytes(self, length: int) -> None:
        self.connection.sendall(self.generate_range(self.side, self.sent_bytes, length))
        self.sent_bytes += length

    def receive_bytes(self, max_length: int) -> int:
        data = self.connection.recv(max_length)
        if data != self.generate_range(self.peer_side, self.received_bytes, len(data)):
            self.log_event("corruption", offset=self.received_bytes)
        self.received_bytes += len(data)
        if not data:
            self.log_event("end_of_stream", total=self.received_bytes)
        elif time.monotonic() - self.last_log_time > READ_LOG_INTERVAL_S:
            self.last_log_time = time.monotonic()
            self.log_event("read")
        return len(data)

    def receive_exactly(self, length: int) -> bool:
        while length > 0 and (count := self.receive_bytes(length)):
            length -= count
        return length == 0

    def finish_sending(self) -> None:
        self.log_event("finish", total=self.sent_bytes)
        self.connection.shutdown(socket.SHUT_WR)

    def generate_range(self, side: str, offset: int, length: int) -> bytes:
        indices = range(offset // BLOCK_BYTES, (offset + length - 1) // BLOCK_BYTES + 1)
        seeds = (f"{self.source} {self.port} {side} {index}" for index in indices)
        return b"".join(map(generate_block, seeds))[offset % BLOCK_BYTES :][:length]

    def log_event(self, event: str, **fields: object) -> None:
        log_event(event, source=self.source, port=self.port, side=self.side, **fields)


Address = tuple[str, int]
Application = Callable[[Stream], None]


@lru_cache
def generate_block(seed: str) -> bytes:
    return generate_bytes(seed, BLOCK_BYTES)


def send_file(stream: Stream) -> None:
    while not STOP_PATH.exists():
        stream.send_bytes(4 * BLOCK_BYTES)
    stream.finish_sending()
    stream.receive_bytes(1)


def receive_file(stream: Stream, read_bytes: int = 1 << 18, delay_s: float = 0.03) -> None:
    while stream.receive_bytes(read_bytes):
        if not STOP_PATH.exists():
            time.sleep(delay_s)
    stream.finish_sending()


def receive_file_slowly(stream: Stream) -> None:
    """Keeps the receiving gateway's buffers full of bytes that it must not acknowledge."""
    stream.connection.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, SOCKET_BUFFER_BYTES)
    receive_file(stream, read_bytes=BLOCK_BYTES, delay_s=0.2)


def abort_file(stream: Stream) -> None:
    stream.send_bytes(4 * BLOCK_BYTES)
    time.sleep(1)
    stream.connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))


def send_payments(stream: Stream, max_count: int = sys.maxsize) -> None:
    for _ in itertools.takewhile(lambda _: not STOP_PATH.exists(), range(max_count)):
        stream.send_bytes(PAYMENT_BYTES)
        if not stream.receive_exactly(PAYMENT_BYTES):
            return
        time.sleep(PAYMENT_INTERVAL_S)
    stream.finish_sending()
    stream.receive_bytes(1)


def answer_payments(stream: Stream) -> None:
    while stream.receive_exactly(PAYMENT_BYTES):
        stream.send_bytes(PAYMENT_BYTES)
    stream.finish_sending()


# The client and the server of each port.
OPENED_BY_SHOP: dict[int, tuple[Application, Application]] = {
    Port.PAYMENTS: (send_payments, answer_payments),
    Port.SINGLE_PAYMENT: (partial(send_payments, max_count=1), answer_payments),
    Port.UPLOAD: (send_file, receive_file),
    Port.DOWNLOAD: (receive_file, send_file),
    Port.SLOWLY_READ_UPLOAD: (send_file, receive_file_slowly),
    Port.SLOWLY_READ_DOWNLOAD: (receive_file_slowly, send_file),
    Port.ABORTED_UPLOAD: (abort_file, receive_file),
}
OPENED_BY_SERVER: dict[int, tuple[Application, Application]] = {
    Port.PAYMENTS_TO_SHOP: (send_payments, answer_payments),
}


def connect_repeatedly(
    sources: Iterator[tuple[str, int]], destination: tuple[str, int], application: Application
) -> None:
    def run_client(stream: Stream) -> None:
        stream.connection.connect(destination)
        stream.send_header()
        application(stream)

    while not STOP_PATH.exists():
        source = next(sources)
        with socket.socket() as connection:
            connection.bind(source)
            stream = Stream(connection, destination[1], "{}:{}".format(*source))
            stream.log_event("open", destination=destination[0])
            stream.run_application(run_client)
        time.sleep(RECONNECT_DELAY_S)


def serve_stream(application: Application, connection: socket.socket, peer: Address) -> None:
    stream = Stream(connection, connection.getsockname()[1], None)
    with suppress(ConnectionResetError):
        stream.receive_header()
        stream.log_event("open", peer_address=peer[0])
        stream.run_application(application)


def probe_policy(address: str) -> None:
    """Logs each connection to a probe port that the gateways let through."""
    for port in itertools.takewhile(lambda _: not STOP_PATH.exists(), itertools.cycle(PROBE_PORTS)):
        start = time.time()
        with suppress(OSError), socket.create_connection((address, port), PROBE_TIMEOUT_S) as probe:
            source = "{}:{}".format(*probe.getsockname())
            if probe.recv(1):
                log_event("probe_permitted", start=start, source=source, port=port)
        time.sleep(PROBE_INTERVAL_S)


def start_server(
    address: tuple[str, int], serve: Callable[[socket.socket, Address], object]
) -> None:
    listener = socket.create_server(address)

    def serve_and_close(connection: socket.socket, peer: Address) -> None:
        with connection, suppress(ConnectionError):
            serve(connection, peer)

    def accept_connections() -> None:
        while True:
            start_thread(serve_and_close, *listener.accept())

    start_thread(accept_connections)


def start_thread(function: Callable[..., None], *arguments: object) -> None:
    threading.Thread(target=function, args=arguments).start()


def main() -> None:
    gateway, address, *peer_addresses = sys.argv[1:]
    raise_priority()
    # A source address identifies a connection, so none is used twice.
    if gateway != SERVER:
        clients, servers, first_port = OPENED_BY_SHOP, OPENED_BY_SERVER, 11000
    else:
        clients, servers, first_port = OPENED_BY_SERVER, OPENED_BY_SHOP, 2000
        for port in PROBE_PORTS:
            start_server((address, port), lambda probe, _: probe.send(b"1"))
    for port, (_, server) in servers.items():
        start_server((address, port), partial(serve_stream, server))
    print("listening", file=sys.stderr, flush=True)
    while not START_PATH.exists():
        time.sleep(0.05)
    sources = zip(itertools.repeat(address), itertools.count(first_port))
    for peer_address in peer_addresses:
        for port, (client, _) in clients.items():
            start_thread(connect_repeatedly, sources, (peer_address, port), client)
        if gateway != SERVER:
            start_thread(probe_policy, peer_address)
    threading.Event().wait()


if __name__ == "__main__":
    main()
