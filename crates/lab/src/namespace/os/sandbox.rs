//! The PID, mount and user namespaces that contain one lab.
//!
//! The lab's main process is PID 1 of a new PID namespace, so the kernel kills every process of
//! the lab when it exits. Its network namespaces are anonymous and its files are on a private
//! tmpfs, so nothing is left to clean up, even after `SIGKILL`.

use std::io::ErrorKind;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{Child, Command};
use std::{env, fs};

use anyhow::{Context, bail, ensure};
use nix::mount::{MsFlags, mount};
use nix::sched::{CloneFlags, unshare};
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::unistd::{getegid, geteuid};

use super::system;

/// Passes the user's runtime directory into the sandbox, where the user ID may differ.
const RUNTIME_DIRECTORY_VARIABLE: &str = "NESTGATE_LAB_RUNTIME_DIRECTORY";
/// Holds `ip` and `nft` on Debian, and is missing from the `PATH` of unprivileged users.
const SYSTEM_PATH: &str = "/usr/sbin:/sbin";

/// Whether the sandbox outlives the process that starts it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Lifetime {
    /// It is killed when the parent exits.
    Attached,
    /// It runs in its own process group until it exits.
    Detached,
}

/// Proof that this process is PID 1 of a sandbox.
#[derive(Debug)]
pub struct Sandbox {
    /// A private tmpfs for keys, configurations, state and logs.
    pub work_directory: PathBuf,
}

impl Sandbox {
    /// Mounts the work directory if this process is PID 1 of a sandbox. Returns `None` in
    /// any other process.
    pub fn enter() -> anyhow::Result<Option<Self>> {
        if std::process::id() != 1 || env::var_os(RUNTIME_DIRECTORY_VARIABLE).is_none() {
            return Ok(None);
        }
        let work_directory = get_runtime_directory()?.join("work");
        fs::create_dir_all(&work_directory)?;
        unshare(CloneFlags::CLONE_NEWNS).context("cannot create a mount namespace")?;
        let none = None::<&str>;
        mount(none, "/", none, MsFlags::MS_REC | MsFlags::MS_SLAVE, none)
            .context("cannot stop mount propagation")?;
        mount(Some("tmpfs"), &work_directory, Some("tmpfs"), MsFlags::empty(), Some("mode=0700"))
            .with_context(|| format!("cannot mount a tmpfs on {}", work_directory.display()))?;
        let (_, hard_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, hard_limit, hard_limit)?;
        Ok(Some(Self { work_directory }))
    }
}

/// Runs this program again in a new sandbox, and returns its exit status. The calling process must
/// have one thread.
pub fn run_self_in_sandbox() -> anyhow::Result<u8> {
    let status = spawn_in_sandbox(&mut create_self_command()?, Lifetime::Attached)?.wait()?;
    let code = status.code().and_then(|code| u8::try_from(code).ok());
    code.with_context(|| format!("the lab's main process ended with {status}"))
}

/// Returns a command that runs this program again with the same arguments.
pub(crate) fn create_self_command() -> anyhow::Result<Command> {
    let mut command = Command::new(env::current_exe()?);
    command.args(env::args_os().skip(1));
    Ok(command)
}

/// Starts `command` as PID 1 of a new sandbox. The calling process must have one thread, and
/// cannot start threads or further processes afterwards.
pub(crate) fn spawn_in_sandbox(command: &mut Command, lifetime: Lifetime) -> anyhow::Result<Child> {
    command.env(RUNTIME_DIRECTORY_VARIABLE, get_runtime_directory()?).env("PATH", get_path());
    if unshare(CloneFlags::CLONE_NEWPID).is_err() {
        enter_user_namespace().context(
            "the lab needs root (CAP_SYS_ADMIN, CAP_NET_ADMIN and CAP_NET_RAW) or unprivileged \
             user namespaces; see the sysctls user.max_user_namespaces, \
             kernel.unprivileged_userns_clone and kernel.apparmor_restrict_unprivileged_userns",
        )?;
    }
    match lifetime {
        Lifetime::Attached => system::kill_on_parent_exit(command),
        Lifetime::Detached => _ = command.process_group(0),
    }
    command.spawn().context("cannot start the lab's main process")
}

/// Returns `PATH` with the system directories appended.
pub(crate) fn get_path() -> String {
    format!("{}:{SYSTEM_PATH}", env::var("PATH").unwrap_or_default())
}

/// Returns the user's private directory for control sockets, and creates it if necessary.
pub(crate) fn get_runtime_directory() -> anyhow::Result<PathBuf> {
    let directory = env::var_os(RUNTIME_DIRECTORY_VARIABLE)
        .map_or_else(|| format!("/tmp/nestgate-lab-{}", geteuid()).into(), PathBuf::from);
    match fs::DirBuilder::new().mode(0o700).create(&directory) {
        Err(error) if error.kind() != ErrorKind::AlreadyExists => {
            bail!("cannot create {}: {error}", directory.display())
        }
        _ => {}
    }
    let metadata = fs::symlink_metadata(&directory)?;
    ensure!(
        metadata.is_dir() && metadata.uid() == geteuid().as_raw() && metadata.mode() & 0o077 == 0,
        "{} is not a private directory of this user",
        directory.display()
    );
    Ok(directory)
}

fn enter_user_namespace() -> anyhow::Result<()> {
    let (user_id, group_id) = (geteuid(), getegid());
    unshare(CloneFlags::CLONE_NEWUSER | CloneFlags::CLONE_NEWPID)?;
    fs::write("/proc/self/setgroups", "deny")?;
    fs::write("/proc/self/uid_map", format!("0 {user_id} 1"))?;
    fs::write("/proc/self/gid_map", format!("0 {group_id} 1"))?;
    Ok(())
}
