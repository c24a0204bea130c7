"""Unmodified applications keep working, all at once, while their hub is killed.

Each `run_*` generator yields twice: when its servers are ready, and with its running clients.
After the second resumption it checks what the application received.
"""

import hashlib
import json
import os
import random
import re
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

PAYMENTS_PROGRAM = Path(__file__).parent / "applications/payments.py"
KILL_AFTER_S = 3
STREAM_DURATION_S = 10
# The number of RTP packets in sipp's g711a.pcap, which lasts 7 s.
RTP_PACKET_COUNT = 236
RTP_INTERVAL_S = 0.03
# The failover promise.
MAX_OUTAGE_S = 3


def test_applications_survive_hub_kill(lab):
    applications = [
        run_rsync(lab),
        run_iperf3(lab, 5301),
        run_iperf3(lab, 5302, "--reverse"),
        run_video_stream(lab),
        run_payments(lab),
        run_call(lab),
    ]
    for application in applications:
        next(application)
    clients = [client for application in applications for client in next(application)]

    time.sleep(KILL_AFTER_S)
    lab.kill_busiest_hub()
    assert [client.process.args for client in clients if not client.is_running()] == []

    for application in applications:
        with suppress(StopIteration):
            next(application)


def run_rsync(lab):
    port = 8730
    content = random.Random(1).randbytes(6_000_000)
    (lab.directory / "stock.bin").write_bytes(content)
    (lab.directory / "received").mkdir()
    (lab.directory / "rsyncd.conf").write_text(
        f"use chroot = no\nreverse lookup = no\nuid = {os.getuid()}\ngid = {os.getgid()}\n"
        f"[stock]\npath = {lab.directory / 'received'}\nread only = no\n"
    )
    lab.start_server(
        port, "rsync", "--daemon", "--no-detach", "--config=rsyncd.conf", f"--port={port}"
    )
    yield
    url = f"rsync://{lab.application_address}:{port}/stock/"
    client = lab.start_program("lan-0", "rsync", "--bwlimit=600", "stock.bin", url)
    yield [client]
    client.wait_for_success()
    received = (lab.directory / "received/stock.bin").read_bytes()
    assert hashlib.sha256(received).hexdigest() == hashlib.sha256(content).hexdigest()


def run_iperf3(lab, port, *options):
    server = lab.start_server(port, "iperf3", "--server", "--one-off", "--json", "--port", port)
    yield
    client = lab.start_program(
        "lan-0",
        *("iperf3", "--json", "--client", lab.application_address, "--port", port),
        *("--time", STREAM_DURATION_S, *options),
    )
    yield [client]
    reports = [json.loads(program.wait_for_success()) for program in (client, server)]
    assert [report.get("error") for report in reports] == [None, None]
    receiver_report = reports[0] if "--reverse" in options else reports[1]
    intervals = [interval["sum"] for interval in receiver_report["intervals"]]
    print("iperf3", *options, "Mbit/s:", [round(i["bits_per_second"] / 1e6) for i in intervals])
    assert sum(i["bytes"] for i in intervals if i["start"] >= KILL_AFTER_S + MAX_OUTAGE_S) > 0


def run_video_stream(lab):
    frame_rate = 15
    port = lab.class_ports["video"]
    ffmpeg = ["ffmpeg", "-nostdin", "-loglevel", "error"]
    source = f"testsrc2=size=640x360:rate={frame_rate}:duration={STREAM_DURATION_S}"
    encoder = ["-codec:v", "libx264", "-preset", "ultrafast", "-b:v", "1M"]
    recording = lab.directory / "camera.ts"
    subprocess.check_call([*ffmpeg, "-f", "lavfi", "-i", source, *encoder, recording])
    hash_output = ["-f", "framemd5", "-"]
    expected = subprocess.check_output([*ffmpeg, "-i", recording, *hash_output], text=True)
    url = f"tcp://{lab.application_address}:{port}"
    recorder = lab.start_server(port, *ffmpeg, "-i", f"{url}?listen", *hash_output)
    yield
    camera = lab.start_program(
        "lan-0", *ffmpeg, "-re", "-i", recording, "-codec", "copy", "-f", "mpegts", url
    )
    yield [camera]
    camera.wait_for_success()
    frame_hashes = parse_frame_hashes(recorder.wait_for_success())
    assert len(frame_hashes) == frame_rate * STREAM_DURATION_S
    assert frame_hashes == parse_frame_hashes(expected)


def parse_frame_hashes(output):
    return [line.split()[-1] for line in output.splitlines() if not line.startswith("#")]


def run_payments(lab):
    payment_count = 100
    port = lab.class_ports["payment"]
    program = [sys.executable, PAYMENTS_PROGRAM]
    acquirer = lab.start_server(port, *program, "acquirer", lab.application_address, port)
    yield
    tills = {
        terminal: lab.start_program(
            "lan-0",
            *(*program, role, lab.application_address, port),
            *("--terminal", terminal, "--count", payment_count),
        )
        for terminal, role in {
            "TILL0001": "persistent-till",
            "TILL0002": "persistent-till",
            "TILL0003": "per-request-till",
            "TILL0004": "per-request-till",
        }.items()
    }
    for till in tills.values():
        till.wait_for_output("trace_number")
    yield list(tills.values())
    outputs = {terminal: till.wait_for_success() for terminal, till in tills.items()}
    requests = [json.loads(line) for line in acquirer.read_output().splitlines()]
    for terminal, output in outputs.items():
        responses = [json.loads(line) for line in output.splitlines()]
        expected = [(index, 100 + 37 * index) for index in range(payment_count)]
        assert select_payments(requests, terminal, "0200") == expected
        assert select_payments(responses, terminal, "0210") == expected
        assert len(responses) == payment_count
        print(terminal, "longest response, s:", max(r["response_time_s"] for r in responses))


def select_payments(records, terminal, message_type):
    return [
        (record["trace_number"], record["amount"])
        for record in records
        if (record["terminal"], record["type"]) == (terminal, message_type)
    ]


def run_call(lab):
    """The callee echoes the caller's RTP, and tcpdump on the LAN lists what returns."""
    sip_port, rtp_port = 5060, lab.class_ports["voice"]
    # sipp's built-in `uac_pcap` scenario reads its recordings from ./pcap.
    (lab.directory / "pcap").symlink_to("/usr/share/sip-tester")
    sipp = ["sipp", "-nostdin", "-m", 1, "-p", sip_port, "-mp", rtp_port]
    callee = lab.start_server(
        sip_port, *sipp, "-sn", "uas", "-rtp_echo", "-i", lab.application_address
    )
    capture = lab.start_program(
        "lan-0",
        *("tcpdump", "-l", "-n", "--immediate-mode", "-i", "any", "-Z", "root", "-T", "rtp"),
        f"udp and src host {lab.application_address} and src port {rtp_port}",
    )
    capture.wait_for_output("listening on")
    yield
    lan_address = lab.nodes["lan-0"]["addresses"][0]
    caller = lab.start_program(
        "lan-0", *sipp, "-sn", "uac_pcap", "-i", lan_address, lab.application_address
    )
    capture.wait_for_output("udp/rtp")
    yield [caller]
    caller.wait_for_success()
    callee.wait_for_success()
    # Payload type 8 is G.711 A-law.
    sequence_numbers = [
        int(number) for number in re.findall(r"udp/rtp \d+ c8 \*? ?(\d+)", capture.read_output())
    ]
    print(f"RTP packets echoed: {len(sequence_numbers)} of {RTP_PACKET_COUNT}")
    assert sequence_numbers == sorted(set(sequence_numbers))
    assert len(sequence_numbers) >= RTP_PACKET_COUNT - MAX_OUTAGE_S / RTP_INTERVAL_S
    assert sequence_numbers[-1] - sequence_numbers[0] >= RTP_PACKET_COUNT - 10, "the call is silent"
