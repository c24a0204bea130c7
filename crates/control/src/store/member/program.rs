//! Runs etcd's programs, whose names and flags depend on the release.

use std::fmt;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, ExitStatus};
use std::str::FromStr;

use anyhow::{Context, ensure};
use nix::sys::prctl;
use nix::sys::signal::Signal;

/// The first release with learners.
const MIN_VERSION: EtcdVersion = EtcdVersion([3, 4, 0]);

/// The major, minor and patch numbers of a release.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EtcdVersion([u32; 3]);

impl EtcdVersion {
    /// The version of the `etcd` in `PATH`.
    pub(super) fn read_installed() -> anyhow::Result<Self> {
        let output = run_program(Command::new("etcd").arg("--version"))?;
        let version = output.lines().find_map(|line| line.strip_prefix("etcd Version: "));
        let version =
            version.with_context(|| format!("`etcd --version` printed {output:?}"))?.parse()?;
        ensure!(version >= MIN_VERSION, "etcd is {version}; expected {MIN_VERSION} or later");
        if (Self([3, 5, 0])..Self([3, 5, 20])).contains(&version) {
            tracing::warn!(
                "etcd {version} does not persist promotions: install the latest 3.5, and restart each member, before any upgrade to 3.6"
            );
        }
        Ok(version)
    }

    /// Whether a member of this version can join members that all have at least `other`.
    pub(super) fn can_join(self, other: Self) -> bool {
        self.0[..2] >= other.0[..2]
    }

    /// The flag that lets a peer connect from any address. 3.6 renamed it, and 3.7 has no other name.
    pub(super) fn get_peer_address_flag(self) -> &'static str {
        if self >= Self([3, 6, 0]) {
            "--peer-skip-client-san-verification"
        } else {
            "--experimental-peer-skip-client-san-verification"
        }
    }

    /// 3.5 added `etcdutl`, which some packages omit, and 3.6 removed the command from `etcdctl`.
    pub(super) fn get_restore_program(self) -> &'static str {
        let is_installed = || run_program(Command::new("etcdutl").arg("version")).is_ok();
        if self >= Self([3, 6, 0]) || (self >= Self([3, 5, 0]) && is_installed()) {
            "etcdutl"
        } else {
            "etcdctl"
        }
    }
}

impl FromStr for EtcdVersion {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let numbers = text.trim().split(['.', '-', '+']).take(3).map_while(|it| it.parse().ok());
        let numbers = numbers.collect::<Vec<_>>().try_into().ok();
        numbers.map(Self).with_context(|| format!("{text:?} is not an etcd version"))
    }
}

impl fmt::Display for EtcdVersion {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.0;
        write!(formatter, "{major}.{minor}.{patch}")
    }
}

/// A child process that is killed on drop, and when the thread that started it exits.
pub(super) struct ChildProcess(Child);

impl ChildProcess {
    pub(super) fn spawn(mut command: Command) -> anyhow::Result<Self> {
        #[expect(unsafe_code)]
        // SAFETY: `prctl` is async-signal-safe, and the closure does not allocate.
        unsafe {
            command.pre_exec(|| Ok(prctl::set_pdeathsig(Signal::SIGKILL)?));
        }
        let child = command.spawn().map(Self);
        child.with_context(|| format!("cannot run {}", command.get_program().display()))
    }

    pub(super) fn poll_exit(&mut self) -> anyhow::Result<Option<ExitStatus>> {
        Ok(self.0.try_wait()?)
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Runs a command that must succeed, and returns its standard output.
pub(super) fn run_program(command: &mut Command) -> anyhow::Result<String> {
    let program = command.get_program().display().to_string();
    let output = command.output().with_context(|| {
        format!("cannot run {program}; install the etcd-server and etcd-client packages")
    })?;
    ensure!(
        output.status.success(),
        "{program} failed: {}",
        String::from_utf8_lossy(&output.stderr).trim()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flags_and_programs_follow_the_release() {
        let [old, middle, new] =
            ["3.4.23", "3.5.30", "3.7.0-rc.1"].map(|text| text.parse::<EtcdVersion>().unwrap());
        assert!(middle.get_peer_address_flag().starts_with("--experimental-peer"));
        assert!(new.get_peer_address_flag().starts_with("--peer"));
        assert_eq!([old, new].map(EtcdVersion::get_restore_program), ["etcdctl", "etcdutl"]);
        assert!(middle.can_join(old) && !old.can_join(middle));
        assert!(old.can_join(EtcdVersion([3, 4, 40])));
    }
}
