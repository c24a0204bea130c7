"""The Debian packages, unpacked outside the checkout."""

import json
import shutil
import subprocess

import pytest
from conftest import NESTGATE, TESTS_DIRECTORY


@pytest.fixture(scope="module")
def packages(tmp_path_factory):
    """The paths of the packages nestgate and nestgate-lab."""
    directory = tmp_path_factory.mktemp("package")
    script = TESTS_DIRECTORY.parent / "scripts/build-package"
    command = ["env", "DPKG_DEB_COMPRESSOR_TYPE=none", script, NESTGATE, directory]
    return subprocess.check_output(command, text=True).splitlines()


@pytest.fixture(scope="module")
def package_root(packages, tmp_path_factory):
    directory = tmp_path_factory.mktemp("root")
    subprocess.check_call(["dpkg-deb", "--extract", packages[0], directory])
    return directory


@pytest.mark.parametrize("arguments", ["demo", "lab --help", "lab sim demo.toml --seed 1"])
def test_gateway_package_names_the_missing_lab(package_root, arguments):
    command = [package_root / "usr/bin/nestgate", *arguments.split()]
    result = subprocess.run(command, capture_output=True, text=True)
    assert result.returncode == 2
    assert "install the package nestgate-lab" in result.stderr


def test_packaged_binary_runs_demo(packages, tmp_path):
    """Delay and throughput depend on the machine's load, so only the simulator checks them."""
    package_root = tmp_path / "root"
    for package in packages:
        subprocess.check_call(["dpkg-deb", "--extract", package, package_root])
    binary = package_root / "usr/bin/nestgate"
    subprocess.run([binary, "demo", "--report-dir", "."], cwd=tmp_path, check=False)
    report = json.loads((tmp_path / "report.json").read_text())
    assert [invariant["violation_count"] for invariant in report["invariants"]] == [0] * 7
    results = {check["metric"]: check["holds"] for check in report["checks"]}
    for metric in ["stall_max_ms", "payments_failed", "flow_resets"]:
        assert results[metric], report["verdict"]

    scenario = package_root / "usr/share/doc/nestgate/examples/scenarios/demo.toml"
    subprocess.check_call([binary, "lab", "sim", scenario])
    for arguments in [["help", "lab", "run"], ["completions", "bash"]]:
        assert b"--shop-processes" in subprocess.check_output([binary, *arguments])


def test_bash_completes_subcommands(package_root):
    script = f"""
        source {package_root}/usr/share/bash-completion/completions/nestgate
        COMP_WORDS=(nestgate conn) COMP_CWORD=1
        _nestgate nestgate conn nestgate
        echo "${{COMPREPLY[@]}}"
    """
    assert subprocess.check_output(["bash", "-c", script], text=True) == "connector\n"


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
@pytest.mark.parametrize("role", ["shop", "hub", "connector", "etcd"])
def test_unit_is_valid_and_hardened(package_root, role):
    # The threshold is an exposure of 2.5 on systemd's scale from 0 to 10.
    command = ["systemd-analyze", "security", "--offline=yes", "--threshold=25"]
    result = subprocess.run(
        [*command, f"--root={package_root}", f"nestgate@{role}.service"],
        capture_output=True,
        text=True,
    )
    assert (result.returncode, result.stderr) == (0, ""), result.stdout


def test_etcd_instance_replaces_the_gateway_command(package_root):
    text = (package_root / "lib/systemd/system/nestgate@etcd.service.d/member.conf").read_text()
    assert "ExecStart=\nExecStart=/usr/bin/nestgate store run " in text
