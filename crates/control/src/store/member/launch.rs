//! The processes of a running member: etcd, and the request filter.

use std::fs::{DirBuilder, Permissions};
use std::io::{self, PipeReader};
use std::net::TcpListener;
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::os::unix::process::{CommandExt, parent_id};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use anyhow::Context;
use nix::errno::Errno;
use nix::libc;
use nix::sys::resource::{Resource, getrlimit, setrlimit};
use nix::sys::signal::{SigSet, Signal};

use super::filter::{RequestFilter, SOCKET_NAME};
use super::program::ChildProcess;
use super::{EtcdMember, build_client_config};

/// The `fcntl` command that selects the signal of `O_ASYNC`.
const F_SETSIG: libc::c_int = 10;

/// A member that may start.
pub struct MemberLaunch {
    pub(super) etcd: Command,
    /// The client port.
    pub(super) listener: TcpListener,
}

impl MemberLaunch {
    /// Replaces this process with etcd, so that signals and the service manager reach it directly.
    /// `filter` must call [`EtcdMember::run_filter`]. If either of the two exits, the other is killed.
    pub fn execute_etcd(mut self, mut filter: Command) -> anyhow::Result<()> {
        let (reader, writer) = io::pipe()?;
        filter.stdin(OwnedFd::from(self.listener)).stdout(writer);
        let process = ChildProcess::spawn(filter)?;
        request_kill_on_close(&reader)?;
        // They are dropped in this order.
        let _filter = (reader, process);
        Err(self.etcd.exec()).context("cannot run etcd; install the etcd-server package")
    }
}

impl EtcdMember {
    /// Serves the client port, which is this process's standard input, until etcd exits.
    /// Clients are admitted once the member votes, and has the data of a majority.
    pub fn run_filter(&self) -> anyhow::Result<()> {
        // On a signal to the whole process group, etcd must get the time to stop.
        SigSet::from_iter([Signal::SIGINT, Signal::SIGTERM]).thread_block()?;
        let (_, descriptor_limit) = getrlimit(Resource::RLIMIT_NOFILE)?;
        setrlimit(Resource::RLIMIT_NOFILE, descriptor_limit, descriptor_limit)?;
        let listener = TcpListener::from(io::stdin().as_fd().try_clone_to_owned()?);
        let filter = self.create_filter()?;
        let (member, gate) = (self.clone(), Arc::clone(&filter));
        std::thread::Builder::new().spawn(move || {
            member.wait_for_promotion(parent_id());
            gate.admit_clients();
            tracing::info!("the member votes");
        })?;
        filter.serve_clients(&listener);
        Ok(())
    }

    pub(super) fn create_filter(&self) -> anyhow::Result<Arc<RequestFilter>> {
        let directory = self.get_socket_directory();
        let result = DirBuilder::new().recursive(true).mode(0o700).create(&directory);
        result
            .and_then(|()| std::fs::set_permissions(&directory, Permissions::from_mode(0o700)))
            .with_context(|| format!("cannot create {}", directory.display()))?;
        RequestFilter::new(&build_client_config(&self.directory, [].iter()), &directory)
    }

    /// Call it before each start of etcd.
    pub(super) fn bind_client_port(&self) -> anyhow::Result<TcpListener> {
        // A killed etcd leaves its socket, and the next one does not replace it.
        let socket = self.get_socket_directory().join(SOCKET_NAME);
        match std::fs::remove_file(&socket) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result.with_context(|| format!("cannot delete {}", socket.display()))?,
        }
        let address = self.addresses[self.index];
        TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))
    }

    pub(super) fn get_socket_directory(&self) -> PathBuf {
        self.get_data_directory().join("socket")
    }
}

/// Makes the kernel kill this process, also after `exec`, once the pipe has no writer. A member that
/// votes without a client port would look stopped to the others.
fn request_kill_on_close(reader: &PipeReader) -> io::Result<()> {
    for (command, argument) in [
        (libc::F_SETOWN, std::process::id() as libc::c_int),
        (F_SETSIG, libc::SIGKILL),
        (libc::F_SETFL, libc::O_ASYNC),
        (libc::F_SETFD, 0),
    ] {
        #[expect(unsafe_code)]
        // SAFETY: the descriptor is open, and each of these commands takes an integer.
        Errno::result(unsafe { libc::fcntl(reader.as_raw_fd(), command, argument) })?;
    }
    Ok(())
}
