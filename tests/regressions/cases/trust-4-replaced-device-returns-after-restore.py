"""The key of a replaced device stays revoked, whatever is restored.

Trigger: a replacement device enrolls after the backup, and no command of the operator follows. The
store is restored while no gateway runs, and the operator replaces the used token. The gateways
start with empty disks, except for hub-1.
Expected: the previous device carries no traffic. hub-1 saves the enrollment within 2 s, and gives
it to the restored store within 3 s of its start.
Failure: nothing that the operator has signed revokes its key, so hub-1 cannot prove that to the
others.
CONTROL=1 runs `shops list` between the enrollment and the loss of the store.
"""

from pathlib import Path

from harness.case import IS_CONTROL, RUN_DIRECTORY, measure_delay, report_verdict, wait_until
from harness.nodes import add_node, run_shell
from harness.single_host import is_shop_served, run_on_host, run_setup, start_on_host
from harness.sockets import start_echo_server

GATEWAYS = "hub-1", "hub-2", "connector-1"

add_node("host")
run_setup("init d", ".")
Path(RUN_DIRECTORY, "d/token").write_text(run_setup("shops token shop-1").splitlines()[-1])
run_shell("host", "cp -a d/store backup")
processes = [start_on_host(name) for name in (*GATEWAYS, "shop-1")]
start_echo_server("host", ("127.0.0.1", 8080))
assert wait_until(is_shop_served, 20) is not None, "set-up failed: no tunnel"
copy_path = Path(RUN_DIRECTORY, "d/hub-1/state/inventory.signed")
assert wait_until(copy_path.exists, 20) is not None, "set-up failed: no copy"
first_copy = copy_path.read_bytes()
run_setup("enroll replacement --token-file token")
assert wait_until(lambda: not is_shop_served(), 10) is not None, "set-up failed: not revoked"
if IS_CONTROL:
    run_setup("shops list")
copy_s = measure_delay(lambda: copy_path.read_bytes() != first_copy, 20)

for process in processes:
    process.kill()
    process.wait()
run_shell("host", "rm -r d/store d/hub-2/state d/connector-1/state; cp -a backup d/store")
run_setup("shops token shop-1")
run_setup("policy push policy.toml --after-restore 1")
start_on_host("hub-1")
proof_path = Path(RUN_DIRECTORY, "d/store/acknowledgements/newest-inventory")
# In the control, the operator has signed the enrollment, and no proof is needed.
proof_s = 0 if IS_CONTROL else measure_delay(proof_path.exists, 20)
for name in "hub-2", "connector-1", "shop-1":
    start_on_host(name)
is_served = wait_until(is_shop_served, 30) is not None
run_on_host("shops list")
report_verdict(
    not is_served and copy_s <= 2 and proof_s <= 3,
    f"the replaced device carries traffic: {is_served}; hub-1 has saved the enrollment after"
    f" {copy_s} s, and written it to the store after {proof_s} s",
)
