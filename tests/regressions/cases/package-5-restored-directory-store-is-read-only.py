"""Hubs and connectors can write to /etc/nestgate/store, also after the restore of docs/store.md.

Trigger: while nestgate@hub and nestgate@connector run, move the directory store away, copy its
backup into its place, and push with --after-restore. CONTROL=1 stops the units for the copy.
Expected: the gateways acknowledge the new version, and a device can enroll.
Failure: each unit's writable mount stays on the old directory, and the new one is read-only to
it. No version is acknowledged and no device enrolls, while `status` and `doctor` report no
problem. Needs systemd_hosts.py.
"""

from harness.case import IS_CONTROL, report_verdict, wait_until
from harness.systemd_hosts import Host, prepare_root_and_package

UNITS = "nestgate@hub nestgate@connector"

prepare_root_and_package()
host = Host("centre")
host.boot()
host.install_package()
host.run(f"""
    cd /root; nestgate init deployment --hub 127.0.0.1:7000; cd deployment
    cp -r hub-1 /etc/nestgate/hub; cp -r connector-1 /etc/nestgate/connector
    mv store /etc/nestgate/store
    chown -R nestgate: /etc/nestgate/*
    sed -i 's|^directory = .*|directory = "/etc/nestgate/store"|' operator.toml
    systemctl enable --now {UNITS}
    cp -a /etc/nestgate/store backup""")

if IS_CONTROL:
    host.run(f"systemctl stop {UNITS}")
host.run("""
    cd /root/deployment; mv /etc/nestgate/store damaged-store; cp -a backup /etc/nestgate/store
    nestgate policy push policy.toml --after-restore 10""")
if IS_CONTROL:
    host.run(f"systemctl start {UNITS}")


def list_lagging_gateways():
    status = host.run("cd /root/deployment; nestgate policy status", check=False).stdout
    return [
        line.split()[2]
        for line in status.splitlines()
        if line.startswith(("lagging: hub", "lagging: connector"))
    ]


wait_until(lambda: not list_lagging_gateways(), 15)
lagging_gateways = list_lagging_gateways()
enrollment = host.run(
    "cd /root/deployment; nestgate shops token shop-1 >token; "
    "nestgate enroll device --token-file token --uplink fiber=lo",
    check=False,
)
print(
    enrollment.stdout,
    host.run("journalctl --unit nestgate@hub --output cat --lines 3").stdout,
    sep="",
)
report_verdict(
    not lagging_gateways and enrollment.returncode == 0,
    f"lagging 15 s after the restore: {lagging_gateways}; exit status of the enrollment:"
    f" {enrollment.returncode}",
)
