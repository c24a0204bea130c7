"""A faulty device: it sends far more video and bulk UDP than the uplinks carry, to 10,000 ports.

Usage: promise_flood.py SOURCE_ADDRESS DESTINATION_ADDRESS
"""

import itertools
import socket
import sys
import time

# The lab's video and bulk ports, alternately.
PORTS = [port for offset in range(5000) for port in (20000 + offset, 25000 + offset)]
# About 30 Mbit/s.
DATAGRAM_BYTES, BURST_LENGTH, BURST_INTERVAL_S = 1000, 40, 0.01


def main() -> None:
    source, destination = sys.argv[1:]
    sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    sender.bind((source, 0))
    ports = itertools.cycle(PORTS)
    while True:
        for port in itertools.islice(ports, BURST_LENGTH):
            sender.sendto(bytes(DATAGRAM_BYTES), (destination, port))
        time.sleep(BURST_INTERVAL_S)


if __name__ == "__main__":
    main()
