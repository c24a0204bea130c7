"""`doctor` exits with 1 if the gateway cannot run.

Trigger: a shop's forward has the port of its `metrics_address`.
Expected: `doctor` exits with 1, or the gateway runs.
Failure: `doctor` exits with 0, and the gateway exits with "Address already in use".
CONTROL=1 gives the status port another number.
"""

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.nodes import add_node
from harness.single_host import run_on_host, run_setup, start_on_host
from harness.single_shop import edit_config

add_node("host")
run_setup("init d", ".")
port = 8082 if IS_CONTROL else 8081
edit_config("shop-1", "[gateway]\n", f'[gateway]\nmetrics_address = "127.0.0.1:{port}"\n')
doctor_status = run_on_host("doctor --config shop-1/config.toml")[0]
shop = start_on_host("shop-1")
wait_until(lambda: shop.poll() is not None, 3)
report_verdict(
    doctor_status == (0 if shop.poll() is None else 1),
    f"doctor exits with {doctor_status}; the gateway's exit status is {shop.poll()}",
)
