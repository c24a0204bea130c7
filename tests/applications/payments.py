"""An ISO 8583 till and acquirer. Neither resends or deduplicates, so their logs show the network's
behaviour. Each prints one JSON line per message that it receives."""

import argparse
import json
import socket
import socketserver
import time
from io import BufferedIOBase

import iso8583
from iso8583.specs import default_ascii

AMOUNT_FIELD = "4"
TRACE_NUMBER_FIELD = "11"
RESPONSE_CODE_FIELD = "39"
TERMINAL_FIELD = "41"
RESPONSE_TIMEOUT_S = 30

Message = dict[str, str]


def write_message(connection: socket.socket, message: Message) -> None:
    """Sends `message` after a two-byte length prefix."""
    encoded, _ = iso8583.encode(message, default_ascii)
    connection.sendall(len(encoded).to_bytes(2) + encoded)


def read_message(reader: BufferedIOBase) -> Message | None:
    """Returns the next message, or `None` at the end of the stream."""
    prefix = reader.read(2)
    if not prefix:
        return None
    message, _ = iso8583.decode(reader.read(int.from_bytes(prefix)), default_ascii)
    return message


def log_message(message: Message, **extra_fields: float) -> None:
    record = {
        "type": message["t"],
        "terminal": message[TERMINAL_FIELD],
        "trace_number": int(message[TRACE_NUMBER_FIELD]),
        "amount": int(message[AMOUNT_FIELD]),
    }
    # One write per line, because the acquirer's threads share standard output.
    print(json.dumps(record | extra_fields) + "\n", end="", flush=True)


class AuthorizationHandler(socketserver.StreamRequestHandler):
    """Approves every request."""

    disable_nagle_algorithm = True

    def handle(self) -> None:
        while request := read_message(self.rfile):
            log_message(request)
            write_message(self.connection, request | {"t": "0210", RESPONSE_CODE_FIELD: "00"})


def run_till(
    address: tuple[str, int], terminal: str, trace_numbers: range, interval_s: float
) -> None:
    """Sends one payment per trace number on one connection, and logs every response."""
    with socket.create_connection(address, RESPONSE_TIMEOUT_S) as connection:
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        reader = connection.makefile("rb")
        for trace_number in trace_numbers:
            request = {
                "t": "0200",
                "2": "4111111111111111",
                "3": "000000",
                AMOUNT_FIELD: f"{100 + 37 * trace_number:012}",
                TRACE_NUMBER_FIELD: f"{trace_number:06}",
                TERMINAL_FIELD: terminal,
            }
            send_time = time.monotonic()
            write_message(connection, request)
            response = read_message(reader)
            if response is None:
                raise ConnectionError(f"end of stream before response {trace_number}")
            log_message(response, response_time_s=time.monotonic() - send_time)
            time.sleep(interval_s)
        connection.shutdown(socket.SHUT_WR)
        while duplicate := read_message(reader):
            log_message(duplicate)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["acquirer", "persistent-till", "per-request-till"])
    parser.add_argument("host")
    parser.add_argument("port", type=int)
    parser.add_argument("--terminal", default="TILL0001", help="eight characters")
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--interval-s", type=float, default=0.05)
    arguments = parser.parse_args()
    address = (arguments.host, arguments.port)
    if arguments.role == "acquirer":
        socketserver.ThreadingTCPServer(address, AuthorizationHandler).serve_forever()
    elif arguments.role == "persistent-till":
        run_till(address, arguments.terminal, range(arguments.count), arguments.interval_s)
    else:
        for index in range(arguments.count):
            run_till(address, arguments.terminal, range(index, index + 1), arguments.interval_s)


if __name__ == "__main__":
    main()
