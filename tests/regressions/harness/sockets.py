"""Clients and servers on the nodes."""

import contextlib
import hashlib
import select
import socket
import struct
import threading
import time
from itertools import pairwise

from harness.case import get_error_name
from harness.nodes import enter_namespace

IP_RECVERR, SO_RCVBUFFORCE, SO_TIMESTAMPNS = 11, 33, 35
VOICE_INTERVAL_S = 0.02


def open_socket(node, kind=socket.SOCK_DGRAM, bind=None, timeout=None):
    with enter_namespace(node):
        new_socket = socket.socket(socket.AF_INET, kind)
    new_socket.settimeout(timeout)
    if bind:
        new_socket.bind(bind)
    return new_socket


def start_thread(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def start_socket_thread(function, *arguments):
    """Starts a thread that ends silently on a socket error."""

    def call_function():
        with contextlib.suppress(OSError):
            function(*arguments)

    start_thread(call_function)


def start_echo_server(node, address):
    def echo_bytes(connection):
        while data := connection.recv(65536):
            connection.sendall(data)

    def accept_connections():
        while True:
            start_socket_thread(echo_bytes, listener.accept()[0])

    listener = open_socket(node, socket.SOCK_STREAM, address)
    listener.listen(99)
    start_socket_thread(accept_connections)


def is_echoed(node, address, kind=socket.SOCK_STREAM, size=100, timeout=1):
    """Whether `address` answers a message of `size` bytes on a new socket."""
    with contextlib.suppress(OSError), open_socket(node, kind, timeout=timeout) as client:
        client.connect(address)
        client.send(bytes(size))
        return len(client.recv(65536)) == size
    return False


def receive_exactly(connection, byte_count):
    received = b""
    while len(received) < byte_count:
        data = connection.recv(byte_count - len(received))
        if not data:
            raise EOFError
        received += data
    return received


def open_stream(client_node, server_node, address, interval_s=0.05, write_size=100):
    """Opens a TCP connection on which the client writes `write_size` bytes every `interval_s`.

    Returns the list of the server's read times. An error or end of stream appends its name.
    """
    listener = open_socket(server_node, socket.SOCK_STREAM, timeout=15)
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    listener.bind(address)
    listener.listen()
    client = open_socket(client_node, socket.SOCK_STREAM, timeout=15)
    client.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    client.connect(address)
    server, read_times = listener.accept()[0], [time.time()]
    listener.close()
    client.settimeout(None)

    def write_forever():
        while True:
            client.sendall(bytes(write_size))
            time.sleep(interval_s)

    def read_forever():
        try:
            while server.recv(65536):
                read_times.append(time.time())
            read_times.append("EOF")
        except OSError as error:
            read_times.append(get_error_name(error))

    start_socket_thread(write_forever)
    start_socket_thread(read_forever)
    return read_times


def get_longest_stall(read_times, start_time):
    """Returns the longest time in seconds without a read between `start_time` and now."""
    times = [it for it in list(read_times) if not isinstance(it, str) and it > start_time]
    intervals = pairwise([start_time, *times, time.time()])
    return round(max(later - earlier for earlier, later in intervals), 2)


def time_writer_reset(client_node, server_node, address, response_length, timeout_s):
    """The server sends `response_length` bytes and resets. The client writes and never reads.

    Returns the name of the client's error, and the seconds from the reset to it.
    """
    listener = open_socket(server_node, socket.SOCK_STREAM, address)
    listener.listen()
    client = open_socket(client_node, socket.SOCK_STREAM, timeout=5)
    client.connect(address)
    server = listener.accept()[0]
    server.settimeout(5)
    server.sendall(bytes(response_length))
    time.sleep(1)
    server.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
    server.close()
    reset_at, outcome = time.time(), "no error"
    try:
        while time.time() - reset_at < timeout_s:
            client.sendall(bytes(100))
            time.sleep(0.1)
    except OSError as error:
        outcome = get_error_name(error)
    return outcome, time.time() - reset_at


def read_numbers(udp_socket, flags, numbers):
    """Adds the sequence number of each datagram, or of each ICMP error's quote, to `numbers`."""
    poller = select.poll()
    poller.register(udp_socket, select.POLLIN)
    while poller.poll():
        with contextlib.suppress(OSError):
            payload = udp_socket.recv(2000, flags | socket.MSG_DONTWAIT)
            numbers.add(struct.unpack_from("I", payload)[0])


def send_despite_errors(udp_socket, payload, address):
    """With IP_RECVERR, a pending ICMP error fails one call of sendto(), which sends nothing."""
    while True:
        with contextlib.suppress(OSError):
            return udp_socket.sendto(payload, address)


def get_arrival_time(control_messages):
    """Returns the time of the SO_TIMESTAMPNS message."""
    seconds, nanoseconds = struct.unpack("qq", control_messages[0][2])
    return seconds + nanoseconds / 1e9


def record_ages(receiver, ages):
    """Appends the age of each datagram, which starts with its send time, to `ages`."""
    while True:
        payload, control_messages, _, _ = receiver.recvmsg(200, 64)
        ages.append(get_arrival_time(control_messages) - struct.unpack_from("d", payload)[0])


def build_voice_payload(header):
    return header + hashlib.shake_128(header).digest(156)


def exchange_voice(local_address, remote_address, start_time, end_time):
    """Runs one end of a call, and receives until 3 s after `end_time`.

    In the result, `sent` and `refused` map sequence numbers to times, and `received` lists
    (sequence number, send time, age).
    """
    phone = socket.socket(type=socket.SOCK_DGRAM)
    phone.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    phone.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 8 << 20)
    phone.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
    phone.bind(local_address)
    phone.setblocking(False)
    poller = select.poll()
    poller.register(phone, select.POLLIN)
    sent, received, refused, corrupt_count, next_number = {}, [], {}, 0, 0
    while time.time() < end_time + 3:
        due_time = start_time + next_number * VOICE_INTERVAL_S
        if due_time <= time.time() < end_time:
            # A pending ICMP error fails one call of sendto().
            for _ in range(5):
                with contextlib.suppress(OSError):
                    sent_at = time.time()
                    header = struct.pack("Qd", next_number, sent_at)
                    phone.sendto(build_voice_payload(header), remote_address)
                    sent[next_number] = sent_at
                    break
            next_number += 1
            continue
        poller.poll(max(0, (due_time - time.time()) * 1e3) if time.time() < end_time else 100)
        with contextlib.suppress(OSError):
            while True:
                quote = phone.recvmsg(999, 512, socket.MSG_ERRQUEUE)[0]
                if len(quote) >= 8:
                    refused.setdefault(struct.unpack_from("Q", quote)[0], time.time())
        with contextlib.suppress(OSError):
            while True:
                payload, control_messages, _, source = phone.recvmsg(999, 256)
                number, sent_at = struct.unpack_from("Qd", payload)
                is_intact = payload == build_voice_payload(payload[:16])
                corrupt_count += not is_intact or source != remote_address
                received.append((number, sent_at, get_arrival_time(control_messages) - sent_at))
    return {"sent": sent, "received": received, "refused": refused, "corrupt_count": corrupt_count}
