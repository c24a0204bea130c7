"""Debian hosts that boot systemd in private namespaces, with a package of the binary under test.

They need cgroup v2, and the root file system that `install_debian_root` of scripts/common.sh makes.
"""

import atexit
import os
import shlex
import subprocess
from pathlib import Path

from harness.case import BINARY, RUN_DIRECTORY, wait_until
from harness.nodes import NAMESPACE_PATHS, add_node, run_shell
from harness.single_shop import start_single_shop, wait_until_connected

REPOSITORY = Path(__file__).parents[3]
DEBIAN_ROOT = "/var/tmp/nestgate-debian-root"
COMMON_DIRECTORY = f"{RUN_DIRECTORY}/shared"  # Mounted at /shared on every host.
CGROUP_ROOT = next(
    line.split()[1]
    for line in Path("/proc/mounts").read_text().splitlines()
    if line.split()[2] == "cgroup2"
)
# Only the network namespace's own kernel settings are writable.
BOOT_SCRIPT = r"""
mount -t overlay overlay -o "lowerdir=$BASE,upperdir=$HOST/upper,workdir=$HOST/work" "$HOST/root"
cd "$HOST/root"
mkdir -p shared old_root
mount --bind "$COMMON_DIRECTORY" shared
mount -t proc proc proc
mount --bind proc/sys proc/sys; mount --bind proc/sys/net proc/sys/net
mount -o remount,bind,ro proc/sys
mount -t sysfs -o ro sysfs sys
mount -t cgroup2 cgroup2 sys/fs/cgroup
mount -t tmpfs -o mode=755 tmpfs run
mount -t tmpfs -o mode=755 tmpfs dev
mkdir dev/net dev/pts dev/shm
for node in "null c 1 3" "zero c 1 5" "full c 1 7" "random c 1 8" \
    "urandom c 1 9" "tty c 5 0" "net/tun c 10 200"; do
    mknod -m 666 dev/$node
done
mount -t devpts -o newinstance,ptmxmode=0666,gid=5 devpts dev/pts; ln -s pts/ptmx dev/ptmx
pivot_root . old_root; cd /; umount -l old_root; mount --make-rshared /
exec env -i container=other /usr/bin/setpriv \
    --bounding-set -sys_time,-sys_module,-sys_rawio,-sys_boot,-syslog,-audit_control,-audit_read \
    /lib/systemd/systemd
"""


def prepare_root_and_package():
    assert Path(DEBIAN_ROOT, "usr/bin/etcd").exists(), f"run scripts/test to fill {DEBIAN_ROOT}"
    Path(COMMON_DIRECTORY).mkdir(parents=True)
    subprocess.run(
        [f"{REPOSITORY}/scripts/build-package", BINARY, COMMON_DIRECTORY],
        check=True,
        capture_output=True,
        env=dict(os.environ, DPKG_DEB_COMPRESSOR_TYPE="none"),
    )


class Host:
    """A host with a persistent disk. Its network namespace is the harness node `name`."""

    def __init__(self, name):
        self.name, self.directory, self.process = name, f"{RUN_DIRECTORY}/host-{name}", None
        self.cgroup = f"{CGROUP_ROOT}/nestgate-test-{os.getpid()}-{name}"
        for part in "upper", "work", "root":
            Path(f"{self.directory}/{part}").mkdir(parents=True)
        Path(f"{self.directory}/upper/etc/systemd/system").mkdir(parents=True)
        # The package's own etcd would take the ports, and the other units are for real hardware.
        for unit in (
            "etcd.service",
            "console-getty.service",
            "getty-static.service",
            "apt-daily.timer",
            "apt-daily-upgrade.timer",
        ):
            Path(f"{self.directory}/upper/etc/systemd/system/{unit}").symlink_to("/dev/null")
        if name not in NAMESPACE_PATHS:
            add_node(name)
        atexit.register(self.cut_power)

    def boot(self):
        Path(self.cgroup).mkdir()
        environment = dict(
            os.environ, BASE=DEBIAN_ROOT, HOST=self.directory, COMMON_DIRECTORY=COMMON_DIRECTORY
        )
        command = (
            f"echo $$ >{self.cgroup}/cgroup.procs; exec nsenter --net={NAMESPACE_PATHS[self.name]}"
            " unshare --fork --kill-child --pid --mount --uts --ipc --cgroup sh -ec"
            f" {shlex.quote(BOOT_SCRIPT)}"
        )
        self.process = subprocess.Popen(
            ["sh", "-ec", command], env=environment, stdin=subprocess.DEVNULL
        )
        children_path = f"/proc/{self.process.pid}/task/{self.process.pid}/children"
        assert wait_until(lambda: Path(children_path).read_text(), 5) is not None, (
            "set-up failed: no init process"
        )
        self.init_id = int(Path(children_path).read_text())

        def is_booted():
            return (
                Path(f"/proc/{self.init_id}/comm").read_text() == "systemd\n"
                and self.run("systemctl is-active basic.target", check=False).returncode == 0
            )

        assert wait_until(is_booted, 120) is not None, "set-up failed: systemd did not boot"

    def cut_power(self):
        if self.process:
            if self.process.poll() is None:
                os.kill(self.init_id, 9)
            self.process.wait()
            self.process = None
            for directory, _, _ in os.walk(self.cgroup, topdown=False):
                Path(directory).rmdir()

    def build_command(self, script):
        return [
            "nsenter",
            "--target",
            str(self.init_id),
            "--all",
            "env",
            "-i",
            "HOME=/root",
            "PATH=/usr/sbin:/usr/bin:/sbin:/bin",
            "bash",
            "-ec",
            script,
        ]

    def run(self, script, check=True, timeout=180):
        """Runs `script` as root on the host. `stdout` of the result includes standard error."""
        result = subprocess.run(
            self.build_command(script),
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            timeout=timeout,
        )
        assert not check or result.returncode == 0, (
            f"set-up failed on {self.name}: {script}\n{result.stdout}"
        )
        return result

    def install_package(self):
        self.run(
            "dpkg --install /shared/nestgate_*.deb; echo net.ipv4.ip_forward=1"
            " >/etc/sysctl.d/nestgate.conf"
        )

    def install_directory(self, source, role):
        self.run(f"cp -a {source} /etc/nestgate/{role}; chown -R nestgate: /etc/nestgate/{role}")

    def reset_network(self):
        """Gives the stopped host an empty network namespace, as a reboot does."""
        run_shell(
            self.name,
            "for link in $(ip -brief link show type veth | cut -d @ -f 1); do ip link del $link;"
            " done",
        )
        namespace = Path(NAMESPACE_PATHS[self.name]).name
        subprocess.run(
            f"ip netns del {namespace} && ip netns add {namespace}", shell=True, check=True
        )

    def add_link(self, interface, peer, peer_interface, peer_address):
        """Adds an interface that is down and has no address, which the host's network manager
        configures.
        """
        run_shell(
            self.name,
            f"ip link add {interface} type veth peer name {peer_interface} netns"
            f" {Path(NAMESPACE_PATHS[peer]).name}",
        )
        run_shell(
            peer,
            f"ip addr add {peer_address}/24 dev {peer_interface}; ip link set {peer_interface} up",
        )

    def configure_networkd(self, interface, address, gateway=None, metric=1):
        route = f"[Route]\nGateway={gateway}\nMetric={metric}\n" if gateway else ""
        text = f"[Match]\nName={interface}\n[Network]\nAddress={address}/24\n"
        text += f"LinkLocalAddressing=no\nIPv6AcceptRA=no\n{route}"
        self.run(
            f"printf %s {shlex.quote(text)} >/etc/systemd/network/{interface}.network; systemctl"
            " enable systemd-networkd"
        )


def start_shop_under_systemd():
    """After build_single_shop(), runs the hubs and the connector as plain processes, and the shop
    from the package.
    """
    prepare_root_and_package()
    Path(f"{RUN_DIRECTORY}/d/shop-1").rename(f"{COMMON_DIRECTORY}/shop-1")
    start_single_shop()
    shop = Host("shop")
    shop.boot()
    shop.install_package()
    shop.install_directory("/shared/shop-1", "shop")
    shop.run("systemctl enable --now nestgate@shop")
    wait_until_connected()
    return shop
