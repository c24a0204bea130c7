"""In a short outage, each routed datagram is delivered or refused (B3, RT-10).

Trigger: a phone sends a datagram of three fragments every 10 ms. Its shop reaches no hub for 1.2 s,
four times.
Expected: each arrives, or draws an ICMP error.
Failure: the queue of 64 held packets takes the first fragment of the 22nd datagram. The others are
dropped, and a later fragment draws no error.
CONTROL=1 has the same outages, and datagrams of two fragments.
"""

import socket
import struct
import threading
import time

from harness.case import IS_CONTROL, report_verdict
from harness.cluster import build_topology, drop_packets, launch_cluster
from harness.single_shop import SERVER_ADDRESS
from harness.sockets import (
    IP_RECVERR,
    open_socket,
    read_numbers,
    send_despite_errors,
    start_thread,
)

IP_MTU_DISCOVER = 10
SERVER, MESSAGE_LENGTH, OUTAGE_COUNT = (SERVER_ADDRESS, 7000), 2000 if IS_CONTROL else 3000, 4
sent, received, refused, is_finished = set(), set(), set(), threading.Event()


def send_messages():
    while not is_finished.wait(0.01):
        send_despite_errors(phone, struct.pack("I", len(sent)).ljust(MESSAGE_LENGTH), SERVER)
        sent.add(len(sent))


build_topology(shop_count=1, hub_count=2, connector_count=1, has_etcd=False, has_lte=False)
launch_cluster()
phone = open_socket("lan-1")
phone.setsockopt(socket.IPPROTO_IP, IP_RECVERR, 1)
phone.setsockopt(socket.IPPROTO_IP, IP_MTU_DISCOVER, 0)
start_thread(read_numbers, open_socket("app", bind=SERVER), 0, received)
start_thread(read_numbers, phone, socket.MSG_ERRQUEUE, refused)
sender = start_thread(send_messages)
for _ in range(OUTAGE_COUNT):
    time.sleep(3)
    end_outage = drop_packets("ip saddr 172.22.1.2", "ip daddr 172.22.1.2")
    time.sleep(1.2)
    end_outage()
time.sleep(2)
is_finished.set()
sender.join()
time.sleep(4)
assert len(received) > len(sent) / 3, "set-up failed: no messages"
silent_count = len(sent - received - refused)
report_verdict(silent_count == 0, f"{silent_count} discarded silently in {OUTAGE_COUNT} outages")
