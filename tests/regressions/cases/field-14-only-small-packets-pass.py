"""Fiber starts to pass only IP packets under 200 bytes, and LTE is healthy.

Expected: data moves to LTE within 1 s, and status shows fiber as down or impaired. Failure: in
most runs, payments stall over 2 s.
With CONTROL=1, fiber drops every packet. Needs nestgate-lab beside the binary.
"""

import atexit
import itertools
import json
import os
import socket
import struct
import subprocess
import time
from pathlib import Path

from harness.case import BINARY, IS_CONTROL, RUN_DIRECTORY, report_verdict, wait_until
from harness.nodes import NAMESPACE_PATHS, run_shell
from harness.sockets import is_echoed, open_socket, start_echo_server, start_socket_thread


def start_udp_echo_server(node, address):
    def echo(s):
        while True:
            s.sendto(*s.recvfrom(65536))

    start_socket_thread(echo, open_socket(node, bind=address))


def start_lab(links):
    """Starts a lab with one shop that has these [link] tables."""
    uplinks = ", ".join(f'{{ link = "{name}" }}' for name in links)
    with Path(f"{RUN_DIRECTORY}/lab.toml").open("w") as file:
        file.write(
            'schema = 1\nname = "field"\nrun = { duration_s = 600 }\nhubs = { count = 2'
            " }\nconnectors = { count = 1 }\n"
            + "".join(f"[link.{name}]\n{text}\n" for name, text in links.items())
            + f'[[shops]]\ngroup = "s"\ncount = 1\nuplinks = [{uplinks}]\nflows = {{}}\n'
        )
    run_lab_command("up", f"{RUN_DIRECTORY}/lab.toml")
    atexit.register(run_lab_command, "down")
    for node in json.loads(run_lab_command("nodes", "--json"))["nodes"]:
        NAMESPACE_PATHS[node["name"]], CONFIG[node["name"]] = node["namespace"], node["config"]
    start_echo_server("connector-0", PAY)
    start_udp_echo_server("connector-0", VOICE)
    assert wait_until(lambda: is_echoed("lan-0", PAY, timeout=3), 15) is not None, (
        "set-up failed: no tunnel"
    )


def run_lab_command(verb, *arguments):
    return subprocess.run(
        [BINARY, "lab", verb, "--name", f"field{os.getpid()}", *arguments],
        check=True,
        stdout=subprocess.PIPE,
        text=True,
    ).stdout


def list_paths():
    status = json.loads(
        run_lab_command(
            "exec", "shop-0", "--", BINARY, "status", "--json", "--config", CONFIG["shop-0"]
        )
    )
    return next(t for t in status[0]["workers"][0]["tunnels"] if t["active"])["paths"]


def start_call(size=200):
    """An echoed call. The list fills with (arrival time, round trip)."""
    s, arrivals = open_socket("lan-0"), []

    def talk():
        while True:
            s.sendto(struct.pack("d", time.monotonic()).ljust(size), VOICE)
            time.sleep(0.02)

    def listen():
        while data := s.recv(2000):
            arrivals.append((time.monotonic(), time.monotonic() - struct.unpack_from("d", data)[0]))

    start_socket_thread(talk), start_socket_thread(listen)
    return arrivals


def start_payments():
    """1 kB each way, five times a second. The list fills with (arrival time, round trip)."""
    s, arrivals = open_socket("lan-0", socket.SOCK_STREAM), []

    def pay():
        s.connect(PAY)
        while True:
            sent = time.monotonic()
            s.sendall(bytes(1000))
            if len(s.recv(1000, socket.MSG_WAITALL)) < 1000:
                return
            arrivals.append((time.monotonic(), time.monotonic() - sent))
            time.sleep(0.2)

    start_socket_thread(pay)
    return arrivals


def start_upload():
    """A greedy upload. The list fills with (arrival time, bytes)."""
    server, s, arrivals = (
        open_socket("connector-0", socket.SOCK_STREAM, (APP, 25000)),
        open_socket("lan-0", socket.SOCK_STREAM),
        [],
    )
    server.listen()

    def write():
        s.connect((APP, 25000))
        while True:
            s.sendall(bytes(65536))

    def read():
        c = server.accept()[0]
        while data := c.recv(1 << 18):
            arrivals.append((time.monotonic(), len(data)))

    start_socket_thread(write), start_socket_thread(read)
    return arrivals


def get_longest_gap(arrivals, begin, end):
    times = [begin] + [t for t, _ in arrivals if begin < t < end] + [end]
    return max(b - a for a, b in itertools.pairwise(times))


APP, CONFIG = "172.16.0.10", {}
PAY, VOICE = (APP, 10000), (APP, 15000)
FIBER = (
    'kind = "fiber"\nbase_rtt_ms = 20\nup = { rate_mbit = 20, buffer_ms = 100 }\ndown = { rate_mbit'
    " = 100, buffer_ms = 100 }"
)
LTE = (
    'kind = "lte"\nbase_rtt_ms = 60\nup = { rate_mbit = 10, buffer_ms = 1000 }\ndown = { rate_mbit'
    " = 30, buffer_ms = 1000 }"
)

# The case.
start_lab({"fiber": FIBER, "lte": LTE})
flows = {"voice": start_call(), "payments": start_payments()}
if not os.environ.get("NO_BULK"):
    flows["bulk"] = start_upload()
time.sleep(5)
limit = 0 if IS_CONTROL else 200
run_shell(
    "shop-0",
    "nft 'add table ip f; add chain ip f c { type filter hook prerouting priority -300; }; "
    f"add rule ip f c iifname wan0 ip length >= {limit} drop'",
)
for hub in ("hub-0", "hub-1"):
    run_shell(
        hub,
        "nft 'add table ip f; add chain ip f c { type filter hook prerouting priority -300; }; "
        f"add rule ip f c ip saddr 100.64.0.2 ip length >= {limit} counter drop'",
    )
begin, states = time.monotonic(), []
while time.monotonic() - begin < 30:
    time.sleep(1)
    states.append(list_paths()[0])
end = time.monotonic()
assert any(
    "packets 0 " not in run_shell(hub, "nft list table ip f") for hub in ("hub-0", "hub-1")
), "set-up failed"
print("fiber:", [(s["state"], round(s["loss_pct"]), s["mtu"]) for s in states[::3]])
print(
    "voice per second:", [sum(i <= t - begin < i + 1 for t, _ in flows["voice"]) for i in range(30)]
)
print(
    "payments per second:",
    [sum(i <= t - begin < i + 1 for t, _ in flows["payments"]) for i in range(30)],
)
gaps = {name: round(get_longest_gap(arrivals, begin, end), 2) for name, arrivals in flows.items()}
up = sum(s["state"] == "up" and not s.get("impairment") for s in states)
report_verdict(
    max(gaps.values()) <= 1 and up < len(states) / 2,
    f"longest gaps in s {gaps}; fiber shown up and unimpaired in {up} of {len(states)} samples",
)
