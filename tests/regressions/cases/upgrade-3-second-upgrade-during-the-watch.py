"""`upgrade` succeeds only if the new process carries traffic, and names the main process to
systemd.

Trigger: a shop is reloaded with an uplink that reaches no hub. 3 s later, while the old process
still waits for the new one to connect, the operator runs `upgrade` again: first with the same
file, then (a second round) with the corrected file.
Expected: the second command is refused, or its answer is true; the service manager's main
process is the running gateway.
Failure: with the same file it exits 0 and names a process that was rolled back. With the
corrected file, the last MAINPID that systemd accepts is a process that has exited, so systemd
would stop the unit and kill the working gateway.
CONTROL=1 runs the second command after the first has returned.
"""

import atexit
import os
import re
import socket
import struct
import time

from harness.case import IS_CONTROL, RUN_DIRECTORY, kill_children, report_verdict
from harness.cluster import run_operator_command
from harness.nodes import is_alive
from harness.single_shop import (
    build_single_shop,
    edit_config,
    start_single_shop,
    wait_until_connected,
)
from harness.sockets import start_socket_thread, start_thread

WORKING, BROKEN = 'interface = "wan0"', 'bind_address = "10.128.0.1"'
UPGRADE = "upgrade --config shop-1/config.toml"
notifications = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
notifications.bind(f"{RUN_DIRECTORY}/notify")
notifications.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
os.environ["NOTIFY_SOCKET"] = f"{RUN_DIRECTORY}/notify"


def follow_main_process():
    """Applies systemd's rule for NotifyAccess=main: only the main process can name another."""
    global main_process_id
    while True:
        message, ancillary, _, _ = notifications.recvmsg(1000, 100)
        sender_id = struct.unpack_from("i", ancillary[0][2])[0]
        if sender_id == main_process_id and (match := re.search(rb"MAINPID=(\d+)", message)):
            main_process_id = int(match[1])


build_single_shop()
atexit.register(kill_children)
main_process_id = start_single_shop()["shop-1"].pid
start_socket_thread(follow_main_process)
wait_until_connected()
edit_config("shop-1", WORKING, BROKEN)
faults = []
for is_corrected in (False, True):
    first_command = start_thread(run_operator_command, UPGRADE, "shop")
    first_command.join(None if IS_CONTROL else 3)
    if is_corrected:
        edit_config("shop-1", BROKEN, WORKING)
    exit_status, output = run_operator_command(UPGRADE, "shop")
    first_command.join()
    time.sleep(2)
    print(f"is_corrected={is_corrected}: exit status {exit_status}: {output[:100]}")
    if exit_status == 0 and not is_alive(int(re.search(r"process (\d+)", output)[1])):
        faults.append("`upgrade` exited 0 for a process that was rolled back")
    if not is_alive(main_process_id):
        faults.append("the service manager's main process has exited")
        break
report_verdict(not faults, "; ".join(faults) or "every answer was true, and the main process runs")
