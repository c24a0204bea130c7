"""An aioquic server that returns the SHA-256 of each stream, and a client that checks it."""

import argparse
import asyncio
import hashlib
import os
import time
from collections import Counter

from aioquic.asyncio.client import connect
from aioquic.asyncio.server import serve
from aioquic.quic.configuration import QuicConfiguration


async def send_digest(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    """Also prints the bytes received in each full second, as a JSON list."""
    digest, start_time = hashlib.sha256(), time.monotonic()
    byte_counts: Counter[int] = Counter()
    while data := await reader.read(1 << 20):
        digest.update(data)
        byte_counts[int(time.monotonic() - start_time)] += len(data)
    print([byte_counts[second] for second in range(max(byte_counts))], flush=True)
    writer.write(digest.digest())
    writer.write_eof()


async def run_server(host: str, port: int, certificate_file: str, key_file: str) -> None:
    configuration = QuicConfiguration(is_client=False, alpn_protocols=["digest"])
    configuration.load_cert_chain(certificate_file, key_file)
    async with asyncio.TaskGroup() as tasks:

        def handle_stream(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            tasks.create_task(send_digest(reader, writer))

        await serve(host, port, configuration=configuration, stream_handler=handle_stream)
        await asyncio.Future()


async def run_client(host: str, port: int, certificate_file: str, byte_count: int) -> None:
    configuration = QuicConfiguration(alpn_protocols=["digest"], server_name="digest.test")
    configuration.load_verify_locations(certificate_file)
    payload = os.urandom(byte_count)
    async with connect(host, port, configuration=configuration) as connection:
        reader, writer = await connection.create_stream()
        writer.write(payload)
        writer.write_eof()
        if await reader.read() != hashlib.sha256(payload).digest():
            raise SystemExit("the server's digest differs from the payload's")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("role", choices=["server", "client"])
    parser.add_argument("host")
    parser.add_argument("port", type=int)
    parser.add_argument("--certificate-file", default="server.pem")
    parser.add_argument("--key-file", default="server.key")
    parser.add_argument("--byte-count", type=int, default=5_000_000)
    arguments = parser.parse_args()
    common_arguments = (arguments.host, arguments.port, arguments.certificate_file)
    if arguments.role == "server":
        asyncio.run(run_server(*common_arguments, arguments.key_file))
    else:
        asyncio.run(run_client(*common_arguments, arguments.byte_count))


if __name__ == "__main__":
    main()
