"""A UDP echo server, and a caller that prints the round-trip times of a call as JSON."""

import argparse
import json
import select
import socket
import struct
import time

# G.711 in RTP.
DATAGRAM_BYTES = 172
INTERVAL_S = 0.02
# The time that the caller waits for the last answers.
LINGER_S = 0.5


def run_echo(udp_socket: socket.socket) -> None:
    while True:
        udp_socket.sendto(*udp_socket.recvfrom(DATAGRAM_BYTES))


def run_call(udp_socket: socket.socket, warmup_s: float, duration_s: float) -> None:
    warmup_count, sent_count = round(warmup_s / INTERVAL_S), round(duration_s / INTERVAL_S)
    rtts_ms = []

    def receive_until(deadline: float) -> None:
        while select.select([udp_socket], [], [], max(deadline - time.monotonic(), 0))[0]:
            index, send_time = struct.unpack_from("qd", udp_socket.recv(DATAGRAM_BYTES))
            if index >= 0:
                rtts_ms.append((time.monotonic() - send_time) * 1000)

    start_time = time.monotonic() + warmup_s
    for index in range(-warmup_count, sent_count):
        receive_until(start_time + index * INTERVAL_S)
        udp_socket.send(struct.pack("qd", index, time.monotonic()).ljust(DATAGRAM_BYTES))
    receive_until(time.monotonic() + LINGER_S)
    print(json.dumps({"sent_count": sent_count, "rtts_ms": rtts_ms}))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["echo", "caller"])
    parser.add_argument("host")
    parser.add_argument("port", type=int)
    parser.add_argument("--warmup-s", type=float, default=5)
    parser.add_argument("--duration-s", type=float, default=20)
    arguments = parser.parse_args()
    with socket.socket(type=socket.SOCK_DGRAM) as udp_socket:
        if arguments.role == "echo":
            udp_socket.bind((arguments.host, arguments.port))
            run_echo(udp_socket)
        else:
            udp_socket.connect((arguments.host, arguments.port))
            run_call(udp_socket, arguments.warmup_s, arguments.duration_s)


if __name__ == "__main__":
    main()
